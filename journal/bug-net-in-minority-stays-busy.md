# A net in a minority stayed busy with nothing to send

**Found by** the fuzzer, with `--nets` and seed 200000173. **Open**, and no fix was tried.

**How it showed.** Twelve stations without a path to most servers used 27% of their channel for good. Every message was delivered.

**Suspected cause.** The coordinator and the parent of all other stations had a link, but advertised different roots, since `get_local_path` also counts the server's own path. A station answers each frame
that has a worse path than its own.

**Test.** None. Two scenarios that were built from that explanation stayed idle, so it is incomplete.
