# Updates that were applied at a camp which they retire were lost

**Found by** a model that tested the operator's procedures independently.

**How it showed.** `roster apply` reported three updates as sent. Only the camp's own retirement arrived, and a stolen camp stayed
in.

**Cause.** The neighbour drops its link at the retirement. Sending that last does not help, since an update applies when it is
stored and short ones overtake long ones.

**Fix.** A server refuses a file that retires it, and any file once it is retired.

**Test.** `server_refuses_the_file_that_retires_it` in `thicket-server/tests/daemon/roster_conflicts.rs`.
