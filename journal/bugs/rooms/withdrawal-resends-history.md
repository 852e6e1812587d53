# Each withdrawal sent an invitation's whole history again

**Found by** a model that tested rooms independently on real processes.

**How it showed.** Five withdrawals each cost 8 kB, and delayed the next message by 235 s at 300 bps.

**Cause.** The history was one enclosure, which is replaced and sent again when it has withdrawn text.

**Fix.** An enclosure has at most 500 bytes of messages.

**Cost.** About 20 bytes for each further enclosure.

**Tests.** `withdrawal_sends_only_a_small_part_of_the_history_again` in the simulator's `relations/history.rs`.
