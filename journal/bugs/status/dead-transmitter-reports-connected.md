# A station with a dead transmitter reported that it was connected

**Found by** a model that tested nets on real processes.

**How it showed.** After 15 minutes with 15 unsent messages, it had no warning and no unreachable server.

**Cause.** Hearing any station counted as connected.

**Fix.** A parent or a child has to answer. In the first version a child was overdue only after two batches of data, so a cut-off coordinator said `connected` for 187 s, as a model that retested it found. The time now counts from the first batch.

**Cost.** A station is disconnected for a cycle or two while it joins a parent.

**Tests.** `station_is_disconnected_soon_after_send_while_its_transmitter_or_whole_radio_is_dead` and `parent_is_disconnected_soon_after_send_while_its_radio_is_dead` in `nets/status.rs`.
