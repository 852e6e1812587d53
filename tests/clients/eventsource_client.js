// Prints each connection and each message body of an event stream, as the npm package `eventsource` delivers them.

import { EventSource } from "eventsource";

const [url, token] = process.argv.slice(2);
const source = new EventSource(`${url}/v1/events`, {
  fetch: (input, init) => fetch(input, { ...init, headers: { ...init.headers, Authorization: `Bearer ${token}` } }),
});
source.addEventListener("ready", () => console.log("ready"));
source.onmessage = (event) => console.log(JSON.parse(event.data).body);
