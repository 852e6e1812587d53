# `unsent_count` fell to 0 when a camp's only neighbour was retired

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp reported no unsent message while five existed only there.

**Cause.** A server without active links counted as standalone. That also ended the limit on its backlog, and let retention delete those messages.

**Fix.** A server is standalone only if its roster has no other active server.

**Cost.** None.

**Test.** `message_is_unsent_at_server_without_links_while_roster_has_others`.
