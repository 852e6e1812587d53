# A former administrator's changes take effect (open)

**Found by** the design of signed rooms, and for unmodified servers by a model that tested rooms independently on real processes.

**How it shows.** The creator removes an administrator whose camp is cut off. That user then removes the creator and invites an outsider, who has the room alone after the cut. In a signed room, a
modified server can also post despite a restriction, and use the authority of a demoted administrator. The thief of a replaced key can sign messages that are shown as history.

**Cause.** Marks have no author and no order, and a receiver cannot tell what an origin knew.

**Options, none built.**

- *Void the changes that the remover had not seen.* If two administrators remove each other, each removal voids the other. A rule of seniority would choose one, but then a confirmed removal loses
  against a change that was made without knowledge of it, and the user whom it removed reads what was sent since. That breaks the promise that a removal always wins.
- *Give a restriction, a demotion or a new key a frontier, and refuse what follows it.* An unmodified server that is cut off accepts such messages too, and confirms them. A modified one can send exactly
  the same bytes, so refusing them would lose confirmed messages.

**Tests.** `known_issue_removed_administrator_takes_room_back_during_a_cut`, `known_issue_modified_server_posts_in_restricted_room` and `known_issue_modified_server_keeps_authority_after_demotion` in `directory/tests/signed.rs`.
