# An outdated directory undid a removal after two edits

**Found by** a model that tested the operator's procedures independently.

**How it showed.** A room was edited twice in an old copy of the coordinator's directory. `roster apply` sent the result, and a
removed camp and administrator were back.

**Cause.** A server compared version numbers only, and two edits pass its version.

**Fix.** `provision` keeps a digest of each entry that it supersedes, and lists them in the update file as comments. A server
refuses the file if its own entry of a listed version differs. Sending every earlier version instead was rejected, because a
mistaken edit that was never applied would take effect for a moment. A file of the previous release has no digests, and gets only
the old check.

**Test.** `outdated_directory_is_refused_after_any_number_of_edits` in `thicket-server/tests/daemon/roster_conflicts.rs`.
