# Joining thousands of open rooms took gigabytes

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A server that joined open rooms one after another had used 338 MB after 1,500, and the growth was quadratic.

**Cause.** Each join starts a segment of a log's coverage with its own copy of the set of rooms, and segments were merged only once an hour.

**Fix.** A log with more than 64 segments and a set of over 256 created rooms is compacted within 5 s.

**Cost.** Such a server forgets sooner for which rooms it has old messages, and may request them again.

**Tests.** `many_large_sets_need_compaction` in `log/coverage.rs`.
