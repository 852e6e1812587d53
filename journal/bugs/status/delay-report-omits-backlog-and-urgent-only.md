# Members were up to date while a backlog climbed to the root, or an urgent message waited

**Found by** a model that retested the report of waiting messages on real processes.

**How it showed.** A camp on 100 bps wrote 100 short messages during a cut. Afterwards, members beyond its neighbour were up to date for all 21 minutes of the catch-up. And a camp that followed only
a room's urgent messages was up to date while one of those waited for 14 minutes.

**Cause.** A link counted as behind only for the catch-up of a backlog report, which omits what the peer already knows of and relays toward the root. And a report named the room, to which such a camp does not subscribe.

**Fix.** Any catch-up makes a link behind. An urgent message is reported under its room's urgent alias, which both kinds of member match.

**Cost.** A catch-up of over 3 minutes toward the root now causes such reports. A room with waiting messages of both priorities takes two entries.

**Test.** `member_is_not_up_to_date_while_short_messages_climb_to_the_root_after_a_cut` and `urgent_only_member_is_not_up_to_date_while_an_urgent_message_waits`.
