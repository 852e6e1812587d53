// Searches, and changes the display name, a device's name and the password, through matrix-js-sdk.

import assert from "node:assert/strict";
import { createClient } from "matrix-js-sdk";

const { url: baseUrl, user, password } = JSON.parse(process.argv[2]);
const auth = { type: "m.login.password", identifier: { type: "m.id.user", user }, password };
const login = await createClient({ baseUrl }).loginRequest({ ...auth, initial_device_display_name: "Laptop" });
const client = createClient({ baseUrl, accessToken: login.access_token, userId: login.user_id });

const { results } = await client.searchRoomEvents({ term: "مستشفي" });
assert.deepEqual(
  results.map((result) => result.context.getEvent().getContent().body),
  ["وصلنا إلى المستشفى"],
);
await client.setDisplayName("Amina Diallo");
assert.equal((await client.getProfileInfo(login.user_id)).displayname, "Amina Diallo (amina@hq)");
assert.equal((await client.getDevice(login.device_id)).display_name, "Laptop");
await client.setDeviceDetails(login.device_id, { display_name: "Clinic laptop" });

const challenge = await client.setPassword({}, "a new password").catch((error) => error);
assert.deepEqual([challenge.httpStatus, challenge.data.flows], [401, [{ stages: [auth.type] }]]);
await client.setPassword({ ...auth, session: challenge.data.session }, "a new password");
assert.deepEqual(
  (await client.getDevices()).devices.map((device) => device.display_name),
  ["Clinic laptop"],
);
