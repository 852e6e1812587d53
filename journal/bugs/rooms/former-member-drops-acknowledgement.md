# A former member dropped the acknowledgement of a later invitee

**Found by** a model that tested the clients independently on real processes.

**How it showed.** An order's camp left a private room. A camp that was invited afterwards acknowledged the order, and was listed as missing. Its own query got no answer.

**Cause.** The order's server had never heard of that camp, and the grant before the acknowledgement had no key that proved its membership.

**Fix.** That grant has the order's own key as proof, and the entry of one member of the sending server.

**Cost.** About 40 bytes for each such message. The former member's server learns of that member.

**Tests.** `former_member_gets_acknowledgement_and_query_of_a_later_invitee` in the simulator's `relations/history.rs`.
