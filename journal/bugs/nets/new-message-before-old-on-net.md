# A wiped station showed its new message before its old ones

**Found by** a model that tested nets on real processes, as a suspicion. The script for the false gap showed it too.

**How it showed.** After a coordinator had lost its disk, its first new message came before ten older ones that four reachable stations held.

**Cause.** A server waits for a neighbour's report before it starts its new log, but only for 4 minutes, and for as little as 1 minute if it also has a link that is down. Joining a slow or busy net takes longer.

**Fix.** A server with a net and an empty disk waits for at least 4 minutes or eight cycles, and five times as long once it has heard a station. Any neighbour's report ends the wait, so a first neighbour that lacks the old log can still end it early. A restored disk cannot be told from a current one, and keeps the short wait.

**Cost.** A new server that hears its net but cannot join it holds its own users' messages back for 20 minutes or 40 cycles.

**Open.** For a server that also has a link, that exceeds the promised 150 s (`known_issue_empty_disk_holds_own_messages_while_it_hears_net_that_it_cannot_join`). Both promises cannot be kept. A new server and one that has lost its disk have the same
configuration and the same empty disk, and receive the same unreadable frames, or none, until they have joined. The first has to show its message after 150 s, and the second must not, since the old ones would follow it.
Joining a slow net takes longer than that. The order of an origin's messages is the stronger promise, and nothing could leave the server before it has joined anyway.

**Failed attempt.** Ending the wait after 150 s only if no station has been heard. The wiped gateway of the test below hears none in that time, and showed its new message first.

**Tests.** `new_message_of_wiped_station_follows_its_old_ones_however_long_it_takes_to_join` in `nets/replication.rs`.
