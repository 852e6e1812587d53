# A net in a minority stayed busy with nothing to send

**Found by** the fuzzer, with `--nets` and seed 200000173.

**How it showed.** Twelve stations without a path to most servers used 27% of their channel for good. Every message was delivered.

**Cause.** The coordinator was the root of all trees of itself and a second station, to which it had a link. That station advertised its own path, which ranks higher by its lower index, and became the parent
of the others. Each of those answered every frame of the coordinator, to offer it the better path. The coordinator could not take it, since it leads through its own subtree, and the parent answered the answers.

**Fix.** An answer is for a station that may not know the better path. One that hears the sender and has kept its path for 16 cycles and beacon intervals gets no more, whatever its reason.

**Rejected.** Leaving the server's own path out of `get_local_path`. With an uplink it is the only one left, so a path that ranks between the two would be taken and dropped in turn.

**Cost.** Such a station learns of a path from the next heartbeat, or when the path changes.

**Test.** `net_is_idle_although_coordinator_cannot_take_better_path_of_its_own_subtree`. Scenarios for the whole simulator did not reproduce the two roots.
