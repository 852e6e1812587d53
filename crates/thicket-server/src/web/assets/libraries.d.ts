export { html, nothing, render } from "lit-html";
export { keyed } from "lit-html/directives/keyed.js";
export { repeat } from "lit-html/directives/repeat.js";
export { live } from "lit-html/directives/live.js";
export { createParser } from "eventsource-parser";
