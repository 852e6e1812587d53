# Design review

A review of the structure, by a model that wrote none of the code. It covered the path of a message in
[architecture.md](../docs/architecture.md) and the largest files of the core. The other code was only searched for
repeated lines and public items without callers.

## Changes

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

To check that behaviour is unchanged, the binaries from before and after ran the `chaos`, `radio` and `uplink` presets
in the simulator (`--nodes 30 --rate 0.5 --duration-s 1800`, seed 1). `history.jsonl` and `frames.jsonl` were identical.

## Defects found on the way

- The round-trip property test failed on an input with a `Hello` of another wire version: the decoder stops after the
  version, but the encoder still wrote a digest. The encoder now matches, and a unit test covers it. A node sends only
  its own version, so no link was affected.
- Frames code a payload's length with Exp-Golomb, not with the codec's table that `thicket codec measure` counts. By the
  figures in [text-model.md](text-model.md), that costs about 0.7 bits a message. Using the table changes the wire
  format, so the difference is only documented.

## Not changed

| Finding | Reason or next step |
| --- | --- |
| `link/path.rs`, `pacer.rs`, `liveness.rs`, `rate.rs` and `tree/cost.rs` have unnamed tuning factors | Name each with the measurement behind it |
| `link/session.rs` both receives and builds frames | Both use the same windows and timers |
| The server's configuration and the scenario each list a link's fields | They are two file formats with their own extra fields, and serde cannot flatten a struct while it rejects unknown fields |
| `replication::Context` is also used by hints, receipts and admission | It belongs in a module of its own |
| `Node::handle_timeout`, `join_room`, `leave_room` and `fetch_history` ignore `now` | Removing it changes the public API |
| `scenario generate --topology` loads a workload that it discards, and fails if the file is missing | Documented |
| Four test and benchmark targets each define `wait_until` | Sharing it needs a crate for test support |

Of 77 pairs of places with six similar lines, 71 matched only in shape, mostly lists of constants and fields.
