# Expired text of an absent origin blocked a recovering root for good

**Found by** a model that tested the protocol's core independently.

**How it showed.** A wiped hub held a dead camp's recent order without showing it, and never finished catching up.

**Cause.** Only a supplier sends `Gap`, and a root has none for an absent origin. Neighbours answered its `Query` only with what they stored.

**Fix.** A `Query` that lasts for 600 s is answered with a `Gap` for what has expired at or beyond the neighbour. The delay lets a server with a longer
retention answer first.

**Cost.** None.

**Test.** `root_passes_expired_text_of_absent_origin_after_disk_loss`.
