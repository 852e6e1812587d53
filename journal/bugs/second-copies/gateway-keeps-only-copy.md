# A gateway with a cut link kept the only copy of its messages

**Found by** a model that tested nets on real processes.

**How it showed.** The message stayed unsent for 20 minutes beside two reachable stations, and a lost disk then destroyed it.

**Cause.** A parent offered its own messages of other rooms to its children only if it had no configured link.

**Fix.** It does so while none of its links works.

**Cost.** During the cut, the net carries all of that server's own messages.

**Tests.** `gateway_with_cut_link_stores_second_copy_on_net` in `nets/replication.rs`.

The renewal of that copy is [another bug](second-copy-on-net-not-renewed.md).
