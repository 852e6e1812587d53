# A message was reported as forwarded before the creation of its room had left

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp with a backlog created a private room, and sent an urgent message there. The camp was destroyed once that message was `forwarded`. Its neighbour had the message,
but never learned of the room.

**Cause.** `forwarded` waited only for lineage records. A room's creation, an invitation and a key are records of normal priority, which an urgent message overtakes.

**Fix.** A message outside the configured rooms stays unsent until neighbours have stored all earlier room changes of its origin. A record of a private room does not name its room, so the backlog does not tell them apart.

**Cost.** Such a message can be reported later, also behind a change of another room. It travels as early as before.

**Test.** `urgent_message_is_unsent_until_creation_of_its_room_is_forwarded`.
