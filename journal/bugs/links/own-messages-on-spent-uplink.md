# A camp kept its messages on a spent uplink, beside an idle unmetered link

**Found by** a model that tested the protocol's core independently.

**How it showed.** Saved messages were unsent after 3,100 s, and further sends were refused, while a radio link carried 300 bytes.

**Cause.** A parent was priced only by the rate that it advertises for its own direction.

**Fix.** In a tree that has origins below it, a node counts 600 s for their messages on a link that its allowance paces, if it has one that is not paced.

**Cost.** That tree's other traffic moves to the slower link too.

**Test.** `origin_moves_to_unmetered_link_when_its_uplink_is_paced`.
