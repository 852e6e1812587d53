// Acts in the room "operations" through matrix-js-sdk. Each line of input is a request, and gets one line of output.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "matrix-js-sdk";

// The library logs to standard output, which is for the results.
console.log = console.info = console.debug = console.error;
const { url: baseUrl, user, password } = JSON.parse(process.argv[2]);
const identifier = { type: "m.id.user", user };
const login = await createClient({ baseUrl }).loginRequest({ type: "m.login.password", identifier, password });
const client = createClient({ baseUrl, accessToken: login.access_token, userId: login.user_id });
await client.startClient({ initialSyncLimit: 50 });
const findRoom = () => client.getRooms().find(({ name }) => name === "operations");
while (!findRoom()) await sleep(100);
const room = findRoom();

/** Returns the messages, without previews, as a client would display them, with their edits, redactions and reactions applied. */
function listMessages() {
  const events = room
    .getLiveTimeline()
    .getEvents()
    .filter((event) => !event.getId().startsWith("$preview-"));
  return events.filter((event) => event.getType() === "m.room.message" && !event.isRelation("m.replace"));
}

function describeMessage(event) {
  const reactions = room.relations.getChildEventsForEvent(event.getId(), "m.annotation", "m.reaction");
  const target = event.replyEventId && room.findEventById(event.replyEventId);
  const getText = (message) => (message.isRedacted() ? "(redacted)" : message.getContent().body);
  const marks = [
    target && `reply to ${getText(target)}`,
    !event.isRedacted() && event.replacingEvent() && `edited from ${event.getOriginalContent().body}`,
    ...(reactions?.getRelations() ?? []).map((reaction) => `${reaction.getRelation().key} ${reaction.getSender()}`),
  ];
  return [getText(event), ...marks.filter(Boolean)].join(" | ");
}

const findEventId = (body) =>
  listMessages()
    .find((event) => event.getOriginalContent().body === body)
    .getId();
const sendText = (body, fields) => client.sendMessage(room.roomId, { msgtype: "m.text", body, ...fields });
const ACTIONS = {
  list: () => listMessages().map(describeMessage),
  send: (body) => sendText(body),
  reply: (target, body) => sendText(body, { "m.relates_to": { "m.in_reply_to": { event_id: findEventId(target) } } }),
  edit: (target, body) =>
    sendText(`* ${body}`, {
      "m.new_content": { msgtype: "m.text", body },
      "m.relates_to": { rel_type: "m.replace", event_id: findEventId(target) },
    }),
  redact: (target) => client.redactEvent(room.roomId, findEventId(target)),
  react: (target, key) =>
    client
      .sendEvent(room.roomId, "m.reaction", {
        "m.relates_to": { rel_type: "m.annotation", event_id: findEventId(target), key },
      })
      .catch((error) => error.httpStatus),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [action, ...parameters] = JSON.parse(line);
  process.stdout.write(`${JSON.stringify(await ACTIONS[action](...parameters))}\n`);
}
// The library's timers outlive stopClient().
process.exit(0);
