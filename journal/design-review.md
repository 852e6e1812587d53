# Design review

Two reviews of the structure, each by a model that wrote none of the code. The first covered the path of a message in
[architecture.md](../docs/development/architecture.md) and the largest files of the core. The second covered `link`, `tree` and most of
the source files added since commit `9723eae`. The other code was only searched for repeated lines and public items without
callers.

## Changes of the first review

| Problem | Change |
| --- | --- |
| `wire/control.rs` held the record types, their coder and field codes that four other modules use | Split into `control.rs`, `batch.rs` and `fields.rs` |
| Each record's type code was a bare number, written once to encode and once to decode | One table of constants |
| `engine.rs` mixed reception, timers and the status report | Split into `engine/mod.rs`, `receiving.rs` and `status.rs` |
| `tree/mod.rs` also maintained subscriptions | Moved to `tree/subscriptions.rs` |
| `replication/transfers.rs` also reassembled fragments | Moved to `replication/reassembly.rs` |
| The graft history must span the link's receive window, but each had its own literal 128 | `RECEIVE_WINDOW_FRAMES` |
| The seal timeout, the novelty scale and the set of all trees were unnamed numbers | Named constants |
| The hourly "expiry" timer had nothing to do with the expiry of text | Renamed to compaction |
| Two public methods had no caller | Removed |
| The daemon and the simulator each converted link settings to the core's, and each declared budgets and modems | The simulator builds the daemon's `LinkConfig`, and shares its types and its conversion. A later change, checked only by the tests |

## Changes of the second review

| Problem | Change |
| --- | --- |
| `link/path.rs` (492 lines) measured a link, derived its timeouts and modelled its capacity | Split into `path/mod.rs`, `measurement.rs`, `timeouts.rs` and `capacity.rs` |
| `record_round_trip` also updated the waits at both ends and the throttle, and returned early from inside the latter | Three functions |
| `link/session.rs` (486 lines) both received and built frames | `session/mod.rs` keeps the shared windows and timers; `receiving.rs` and `sending.rs` use them |
| `tree/mod.rs` also kept the neighbours' state and handled their records | Moved to `tree/neighbors.rs` |
| `tree/cost.rs` also estimated the node's own traffic | Moved to `tree/loads.rs` |
| `tree/attachment.rs` also ran the election | Moved to `tree/election.rs` |
| `wire/batch.rs` had each Exp-Golomb order as a bare number, once to encode and once to decode | Named constants. The type codes moved to `wire/type_code.rs` |
| `link` and `tree` had about 60 unnamed tuning numbers | Named constants |
| The order of roots, a half-duplex turn and the list of a modem's loads were each computed in two functions | One function each |
| `Appraisal` and `hold_election` were everyday words | `ParentEstimate` and `run_election` |
| The access version, the unread counts and the handshake's resolver were tuples | Structs with named fields |
| `raw_text` and `redundancy` did not say why they are off, or name their journal entries | Comments |
| `Engine::run_tick` ran the periodic work of the links, the trees, the logs and replication | `engine/tick.rs`, with one function for each |
| `replication/scheduler.rs` also held the queues, and passed the kind of a scan as a bare boolean | `send_queues.rs` and `ScanKind` |
| `replication::Context` was also used by hints, receipts and admission | `context.rs` |
| The healthy-path checker also tracked the changes of the trees | `tree_history.rs` |
| `ticket` was a metaphor, `rebalance` had no noun, and `observe_node` was vague | `position`, `rebalance_trees` and `record_tree_changes` |
| Three callers summed the same two timeouts | `get_acknowledgement_timeout_s` |

No public item was without a caller, and no switch was dead.

## Check

To check that behaviour is unchanged, the binaries from before and after ran the `chaos`, `radio` and `uplink` presets
in the simulator (`--nodes 30 --rate 0.5 --duration-s 1800`, seed 1). `history.jsonl` and `frames.jsonl` were identical.

## Defects found on the way

- The round-trip property test failed on an input with a `Hello` of another wire version: the decoder stops after the
  version, but the encoder still wrote a digest. The encoder now matches, and a unit test covers it. A node sends only
  its own version, so no link was affected.
- Frames code a payload's length with Exp-Golomb, not with the codec's table that `thicket codec measure` counts. By the
  figures in [text-model.md](text-model.md), that costs about 0.7 bits a message. Using the table changes the wire
  format, so the difference is only documented.
- `cluster merge` panicked on a host log whose final status had a parent link that the node lacks. It now reports the
  line and the index. `merge_rejects_final_status_with_unknown_link` failed before the fix.

## Not changed

| Finding | Reason or next step |
| --- | --- |
| The newly named tuning numbers say what they control, but cite no measurement | The review did not measure them |
| `link/connection.rs` both dials and paces | It is the state machine of one link, and `handshake.rs`, `pacer.rs` and `session/` hold the mechanisms |
| `wire/batch.rs` has a long `match` in each direction | One arm for each record. A split would separate an encoder from its decoder |
| `tree/advertising.rs` has a bare threshold for each field | Each stands beside its field's name, in a function that names the purpose |
| The 160 bits of a typical message are a constant in both `link` and `tree` | One decides whether a frame is full, the other is part of the delay model, and each can be tuned alone |
| The healthy-path checker repeats the pacing share, the frame gap and the yield margin of the core | A checker that imported them would follow a wrong change of the protocol |
| The server's configuration and the scenario each list a link's fields | They are two file formats with their own extra fields, and serde cannot flatten a struct while it rejects unknown fields |
| `Node::handle_timeout`, `join_room`, `leave_room` and `fetch_history` ignore `now` | Removing it changes the public API |
| `scenario generate --topology` loads a workload that it discards, and fails if the file is missing | Documented |
| Four test and benchmark targets each define `wait_until` | Sharing it needs a crate for test support |

Of 89 pairs of places with six similar lines, 85 matched only in shape, mostly lists of constants and fields.

## The third review

A third model that wrote none of the code read `log/origin.rs`, `node`, `message`, `storage`, most of `engine`, the tuning constants and the control records, and the manual
against them. For the rest it listed repeated lines, public items without a caller, unused dependencies, and every word of every identifier.
Of 176 pairs of places with six similar lines, 169 matched only in shape, and the others were signatures and lists of fields. No item or dependency was unused,
so this review removed nothing from the core.

| Problem | Change |
| --- | --- |
| `matrix/sync.rs` held filters, the token's format, the wait and the response | One file for each |
| `message.rs` also held the bit layout of room IDs, which nothing summarized | `message/room_id.rs`, with a table |
| The link model also applied faults, and the operator's tables also rendered HTML and text | `link_model/faults.rs` and `operator/rendering.rs` |
| `stranded`, `judge`, `provoke`, `rival` and `namesake` were everyday words | Renamed |
| "Who has it?" did not cross radio nets | Fixed; see [rooms.md](rooms.md#delivery-status) |
| Two tests had become weaker: one sent 60 bytes instead of 200, and one no longer counted lost sessions | Both earlier checks are restored, and pass |
| The release archive lacked the changelog, and one anchor was broken | `scripts/check-links` runs in CI |
| `cargo fuzz` made a neighbour report an end near 2^32 for an origin's current log. The origin appended there, and rejected its own state at the next start | The origin starts a new log. Ignoring the report would have reused IDs after a resumed snapshot of the process |

233 variants of the federation file, its two spreadsheets, a staff list and a server's configuration were tried: other separators, line ends, encodings and title rows.
One was misread silently: a Markdown fence around the list of camps becomes a camp with that name. It is not fixed, since `provision` prints each camp.

`scripts/test` ran eleven times on successive commits, at load averages of 75 to 250 on 32 cores, once confined to 2 of them. Ten runs passed. In the other, a restore found its
directory locked: another test thread was spawning a process, which held a copy of the lock's descriptor. The lock is now released explicitly.
A second unreliable test, which those runs did not show, is in [relations.md](relations.md#a-preview-that-matrix-never-redacted).

## The fourth review

A fourth model that wrote none of the code read the product code from 0d93f33 to 7b27eda, and the manual's changes. The protocol was frozen, so each change here leaves the simulator's
history identical, byte for byte, on nine presets with 40 servers and seed 7. Of 25 new pairs of places with four similar lines, one was repeated logic in the product.

| Problem | Change |
| --- | --- |
| `wire/item.rs` had 623 lines, with the codes of items, bodies, rooms and users | One file for each |
| The epochs of the field model are session state, but were in `wire` | `replication/session/epochs.rs` |
| `tree/absence.rs` also held the fetching of a minority's root, whose state was two loose fields of `Tree` | `tree/minority.rs`, with one type |
| The store moved its cache of ranks out and back in three places | `call_with_origin_ranks` |
| Item types, the shares of a divided modem, the tolerance of a supplier count and five factors of nets were bare numbers | Named constants |
| The conditions for a `Pause`, a merge of coverage and the report of a plan were hard to follow, and the range coder passed unnamed pairs | Named functions and values |
| The manual still started hints with `unary(4)`, and lacked four new rules | Corrected |

Reading found no fault in the arithmetic coder or its epochs. They depend on three properties of the link: acknowledgements are cumulative, a frame that was declared lost
is never read, and a frame that fails to decode ends the session. `tests/upgrade/run_upgrade.py` passes from 574a35f to 7b27eda, which has the table `replaced_ranks`.

One fix changes behaviour. The directory took any record about its own server in another log for a join from a lost disk. A restarted server therefore fetched
a room's whole history when the room grew past 12 servers, since it then declares its subscription. Such a declaration no longer counts.

| Found and left | Effect |
| --- | --- |
| A raised rank is the previous one plus 1, and the sequence part of a rank saturates at 2^20 - 1 | Behind a log of a million messages and a disk loss, the sum carries into the origin part, so later corrections miss that row. Not reproduced |
| `StreamCoder` decodes an incomplete item again whenever symbols arrive | Quadratic work in the length of an item, which `MAX_ITEM_BITS` bounds |
| A returning camp has special cases in `tree`, `replication` and `link`, under four conditions: `is_kept_as_leaf`, `is_returning`, `has_rejoined` and `has_peer_returned` | Merging them would change behaviour |
