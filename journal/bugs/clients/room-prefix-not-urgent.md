# "@room: evacuate" was not urgent

**Found by** a model that tested the client interfaces independently.

**How it showed.** A Matrix message was normal if punctuation or Chinese text followed `@room`.

**Cause.** The text was split at white space.

**Fix.** Matrix's word boundary applies, in any case and after a direction mark.

**Cost.** None.

**Tests.** `matrix_message_that_starts_with_the_word_room_is_urgent` in the daemon's `names.rs`.
