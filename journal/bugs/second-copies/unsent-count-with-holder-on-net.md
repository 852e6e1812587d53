# The unsent count never cleared if the holder was reachable only over a net

**Found by** the fuzzer, with `--nets` and the seeds 100001563 and 100002167. It was a regression of [the record of second copies](second-copy-not-renewed.md).

**How it showed.** Both seeds shrink to two servers with a link and a net. The link is cut for good, and one server then reports unsent messages for ever.

**Cause.** A holder counted as absent when its links were silent, although it answered on the net, and a new copy could be offered only over a link.

**Fix.** A holder's presence [now comes from the reports of unreachable servers](requested-copy-not-renewed.md), which include nets, and [a net makes new copies](second-copy-on-net-not-renewed.md).

**Cost.** None.

**Test.** `holder_on_net_is_not_absent_while_its_link_is_cut`.
