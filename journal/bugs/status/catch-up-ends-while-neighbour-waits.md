# Catching up ended while the neighbour waited for the same history

**Found by** the earlier fault tests, and reproduced by a model that tested the known bugs independently.

**How it showed.** Two neighbours lost their disks while the link to the rest was down. Both reported a complete history, with
nothing shown.

**Cause.** Two empty disks of three servers are a majority that agrees with itself, exactly as at the founding.

**Fix.** A server that starts on an empty disk and knows no log of some active server stays catching up for 10 minutes. It cannot
wait without limit, since that server may never be installed. After that time the server is listed as unreachable, and its return
starts the catch-up again.

**Test.** `empty_disk_is_catching_up_while_its_neighbor_waits_for_the_history_too` in
`thicket-sim/tests/simulation/status_accuracy.rs`.
