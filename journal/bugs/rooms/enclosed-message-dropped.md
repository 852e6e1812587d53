# A forwarded message was dropped

**Found by** several models that tested rooms, clients and history independently on real processes.

**How it showed.** An invitee never showed the forwarded messages of an author whom it did not know yet, history from before the room's last 64 keys, or a forwarded message of over 8,000 coded bytes.

**Cause.** `accept_history` dropped what it could not decrypt, a grant had at most 64 earlier keys, and an enclosure could not hold the longest message.

**Fix.** An enclosure names its authors, and stays pending while one of its messages is unusable. A whole state comes with all keys. A long message takes two enclosures.

**Cost.** 21 bytes for each key beyond 64, and the authors' names. An invitee of an earlier release ignores the names and the long message.

**Tests.** `forwarded_text_of_unknown_author_and_of_maximal_length_is_shown` and `history_is_readable_after_many_changes_of_key` in `directory/tests/invitations.rs`.
