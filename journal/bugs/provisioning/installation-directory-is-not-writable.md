# `roster trust` failed in the documented installation

**Found by** a model that tested the operator's procedures independently.

**How it showed.** `roster trust` and `key generate` failed with "Permission denied", so the old coalition key stayed trusted.

**Cause.** The manual made `/etc/thicket` root's, and both commands create a file there as the service user.

**Fix.** The manual gives the directory to that user. The systemd unit still keeps the server itself from writing there.

**Test.** None in the suite, since it needs a second user. The finder's script passes with the new installation line.
