# After two disk losses, a new room lacks an acknowledgement or a text (open)

**Found by** the fuzzer, on `--rooms` seeds 269 and 300010342.

**How it showed.** Both camps of a new room lost their disks within 100 s, and an acknowledgement was then missing. On the second
seed, an invitee lacked a text after its inviter and the origin had lost their disks.

**Cause.** Not traced. We suspect a destroyed room key for the first, and the history limit of a recovered inviter for the second.

**Fix.** None has been tried.

**Test.** Two `known_issue_` tests in the simulator's `failing_seeds.rs`.
