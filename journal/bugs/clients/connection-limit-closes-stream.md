# The connection limit closed an event stream before idle connections

**Found by** a model that retested the clients' fixes, by reading.

**How it showed.** At the limit, each new connection of a user closed that user's event stream, which then had to reconnect.

**Cause.** The limit closed the oldest connection.

**Fix.** It closes the one that was written to least recently.

**Rejected.** Closing streams last. A user with a full quota of dead streams could then open nothing.

**Tests.** `limit_closes_an_idle_connection_before_an_older_stream` in `http/connections.rs`.
