# A message from a cut-off empty disk sorted to the top of its room

**Found by** a test of the daemon, which failed on a loaded machine.

**How it showed.** The history was `first, fourth, second, third`, where `first`, `third` and `fourth` had one origin.

**Cause.** A server on an empty disk that stays cut off for a minute writes a header without predecessors. Its messages have the lowest clocks, and are marked `recovered` elsewhere, which
kept them from being raised.

**Fix.** The notice of the loss follows in the same log, or in a later one of that disk. The messages before it are then raised above those of the origin's other logs.

**Failed attempt.** Requiring the notice to be in order. It can precede the record that orders its log, and the test failed again under load.

**Limits.** They stay marked. If those logs are themselves lost and turn up after a later disk's, the messages are raised too far.

**Tests.** `message_sent_from_an_empty_disk_during_a_long_cut_moves_after_the_earlier_ones_of_its_camp` in the daemon's `history.rs`.
