// Answers "ping" with "pong" through matrix-js-sdk, and checks rooms, history, typing and presence on its own camp.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "matrix-js-sdk";

async function waitUntil(findValue) {
  while (!findValue()) await sleep(100);
  return findValue();
}

function listBodies(room) {
  return (
    room
      ?.getLiveTimeline()
      .getEvents()
      .map((event) => event.getContent().body) ?? []
  );
}

const { url: baseUrl, user, password } = JSON.parse(process.argv[2]);
const identifier = { type: "m.id.user", user };
const login = await createClient({ baseUrl }).loginRequest({ type: "m.login.password", identifier, password });
const client = createClient({ baseUrl, accessToken: login.access_token, userId: login.user_id });

const { room_id: roomId } = await client.createRoom({ name: "notes" });
for (const body of ["1", "2", "3"]) await client.sendTextMessage(roomId, body);
await client.startClient({ initialSyncLimit: 1, lazyLoadMembers: true });
const room = await waitUntil(() => client.getRoom(roomId));
await client.scrollback(room, 10);
assert.deepEqual([room.name, listBodies(room)], ["notes", ["1", "2", "3"]]);
await client.sendTyping(roomId, true, 10_000);
await waitUntil(() => room.getMember(login.user_id).typing);
await client.setPresence({ presence: "unavailable" });
await waitUntil(() => client.getUser(login.user_id).presence === "unavailable");

const directRoom = await waitUntil(() => client.getRooms().find((candidate) => listBodies(candidate).includes("ping")));
await client.sendTextMessage(directRoom.roomId, "pong");
// The library's timers outlive stopClient().
process.exit(0);
