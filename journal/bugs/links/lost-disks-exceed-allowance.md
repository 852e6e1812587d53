# Repeated disk losses can exceed an allowance

**Found by** a model that compared the pages of the manual: one page said that a budget is never exceeded, and another that disk losses can exceed it.

**Why no fix is possible.** A server with an empty disk cannot tell these histories apart before a neighbour answers:

1. It is new. It has to dial, or it never joins.
2. Its earlier disks have spent the whole budget. It must not send a byte.

Waiting for one whole window after each start on an empty disk would separate them, but would keep every new camp off a monthly allowance for a month. Leaving the dialling to the neighbour fails when both are new. So each loss costs a handshake that no ledger has, and enough losses exceed any margin. The margin covers two in a window, and the neighbours' records bound the rest.

**What changed.** Only the text: `docs/manual/overload.md` states the condition.
