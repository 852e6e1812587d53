# Joining thousands of open rooms took gigabytes

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A server that joined open rooms one after another had used 338 MB after 1,500, and the growth was quadratic.

**Cause.** Each join is a `Graft` in every tree. A child kept a copy of its set of rooms for each of those, until 128 more frames of its parent had arrived.

**Fix.** It keeps the last 16 acknowledged versions, and merges the older ones into their intersection. Trees with the same subtree share one set, since a burst of joins also leaves hundreds of grafts unacknowledged.

**Failed attempts.** Compacting the logs' coverage sooner, whose segments also hold such sets, changed nothing. Merging alone still took 242 MB for 2,000 rooms.

**Cost.** A frame that arrives after 16 later grafts vouches for fewer rooms.

**Tests.** `merges_old_versions_without_trusting_more_rooms` in `tree/interest.rs`.
