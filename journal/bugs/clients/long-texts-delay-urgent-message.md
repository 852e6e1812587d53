# An urgent message waits for the decoding of long texts in its room

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** After eight texts of 8 kB on a fast link, an urgent message took under 6 s on an idle machine, and 18 s on an overloaded one.

**Cause.** A client gets a room's messages in order, and the longest text takes up to 2.6 s to decode. Each user paused after a long text, but two users of one server could code faster than a receiver
decodes, so the wait had no bound.

**First fix.** The pause is now the server's. One origin's long texts of one priority then take less than one thread to decode, and no backlog grows.

**Second fix.** The wait for the texts that are already there remained. A read that lasts 100 ms while a long text of its rooms is being decoded now yields to the early previews
of the urgent rows ahead of it, which need no position of their own. A timeout alone would have made previews depend on the machine's load.
A Matrix sync that has already skipped to the latest events still waits for their texts, and an urgent text for the long urgent ones before it.

**Rejected.** Padding a code until its airtime covers its decoding: the code's length marks its end, so it has no room for padding. Sending such texts uncoded, which turns 50 bytes into 8 kB on a link.

**Cost.** A long text can wait for those of other users, by up to 3 s each.

**Tests.** `long_texts_of_different_senders_are_coded_one_after_another` in `service/coding.rs`. `urgent_message_is_previewed_ahead_of_the_long_texts_before_it_in_its_room` in the daemon's `client_limits.rs`.
