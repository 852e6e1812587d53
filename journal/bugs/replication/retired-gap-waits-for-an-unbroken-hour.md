# A retired origin's gap was never declared while the root kept restarting

**Found by** a model that audited the search under random faults ([gaps.md](../../gaps.md)).

**How it showed.** The messages behind a destroyed one stayed held for hours, or for ever if no root lasted an hour.

**Cause.** The root's wait of an hour was in memory, and began again with each restart and each change of root.

**Fix.** Each server stores for how long in total it has searched in vain as a root, and for which messages. After an hour of that, 10 minutes in one piece suffice. A message that is located leaves the set.

**Cost.** One state value a minute during such a search. A branch that takes over 10 minutes to answer, in each of the root's runs, can now cause a gap for a message that it has.

**Test.** `gap_of_retired_origin_is_declared_although_every_server_restarts_within_each_hour`.
