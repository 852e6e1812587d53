# A second gateway was catching up half of the time

**Found by** a model that tested the core independently on real processes.

**How it showed.** A camp with a link that also listened on a net reported `catching_up` for 54% of half an hour, with nothing
missing.

**Cause.** Overheard messages of other rooms raised the known end of their log. The supplier on the link defers such ranges until
an audit, every 5 minutes, but the status counts a number as missing after one.

**Fix.** A server with a net asks for the deferred ranges of a log once it has awaited them for 15 s. That costs one `Extent`
record each time.

**Test.** `gateway_that_overhears_messages_of_other_rooms_is_not_catching_up`.
