# Stripes spent the allowance of a camp that got none of their messages

**Found by** a model that tested the protocol's core independently.

**How it showed.** A dominant origin's messages took 31 kB of a leaf's 50 kB a day, in a room that the leaf followed only for urgent messages.

**Cause.** Each filtered range of a stripe was due at once, which is one frame for each message.

**Fix.** Toward a leaf under an allowance, those ranges are deferred like others. When the leaf gets a message of its own rooms, it asks for all other stripes
with `Extent` records. Relays are left out, since they do not know when a server beyond them waits.

**Failed attempt.** Asking for one stripe at a time took 103 s.

**Cost.** Such a leaf shows a striped message up to 15 s and a round trip later. One of an earlier release asks only every 5 minutes, for one stripe at a time,
so upgrade metered leaves before their suppliers.

**Test.** `stripes_spend_little_of_allowance_of_server_outside_their_room`.
