# The fuzzer reported that a removed camp showed a later message, which it had not

**Found by** the fuzzer, on `--nets` seed 400100632.

**How it showed.** A server showed a text although the roster that the fuzzer had noted for it no longer had that server in the
room.

**Cause.** The fault was in the fuzzer. It noted the latest roster that it had offered to the origin, but a paused node takes that
only at a later step. The origin had just resumed, and wrote under version 1, in which the server was a member. Its start record
named that version too.

**Fix.** The fuzzer notes the seed that the origin's node has at the send. Unless the node was paused or stopped at the last offer, that must be the
offered version; a model that reviewed the change noticed that an origin could otherwise ignore an update. No case changes.

**Test.** `text_of_resumed_node_is_checked_against_roster_that_it_had`.
