# Reachability is reported late on starved links (open)

**Found by** the fuzzer's comparison of statuses with the faults, on seeds 200100981 and 200110978.

**How it showed.** A connected camp was listed as unreachable for over 30 minutes. A dead one counted as reachable for over an
hour.

**Cause.** On the first seed, a link with 30% loss spent the margin of its allowance before the neighbour had confirmed its
ledger, and stayed down. On the second, idle probes on a shared modem with a budget of 51 bps were over an hour apart, which keeps
them to their share of its airtime.

**Fix.** None has been tried. [The margin](bug-dials-exhaust-unconfirmed-margin.md) protects the allowance after a disk loss, and
more probes would break the limit on idle traffic.

**Test.** Two `known_issue_` tests in the simulator's `failing_seeds.rs`.
