# The page made no sound for an urgent message in a new room

**Found by** a model that tested the page independently.

**How it showed.** While the event stream was interrupted, a first direct message came, which was urgent. The red bar appeared without a sound.

**Cause.** The page sounds when a room's urgent count rises. It skipped every room that it did not know, although that was meant only for its first list.

**Fix.** After the first list, an unknown room counts as having had none.

**Test.** `test_urgent_message_of_a_new_room_sounds_after_an_interruption_of_the_event_stream` in `test_urgent_messages.py`.
