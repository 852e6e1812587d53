# A private message whose key was destroyed vanished

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** An urgent message overtook its key, and its origin lost its disk. The receiver never showed it, and no gap covered it.

**Cause.** A message without a key stayed pending, and nothing reported that.

**Fix.** Such a text is shown as a gap after 2 minutes if its log has an earlier gap, and otherwise after 6 hours. It is still shown if its key arrives.

**Cost.** The gap stays in that case.

**Tests.** `text_whose_key_is_destroyed_becomes_a_gap` in `directory/tests/recovery.rs`.
