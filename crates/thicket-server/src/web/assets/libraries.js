// The vendored libraries. `libraries.d.ts` gives their types.

export { html, nothing, render } from "./vendor/lit-html/lit-html.js";
export { keyed } from "./vendor/lit-html/directives/keyed.js";
export { repeat } from "./vendor/lit-html/directives/repeat.js";
export { live } from "./vendor/lit-html/directives/live.js";
export { createParser } from "./vendor/eventsource-parser/index.js";
