# A cut of a flapping camp showed only after 22 minutes

**Found by** a model that compared the documents with each other.

**How it showed.** The manual promised a report within 4 minutes on one page, and allowed 22 on another.

**Cause.** The delay before a report doubled, up to 1,280 s, for a camp that kept returning, so that reports could not starve a
modem.

**Fix.** The delay doubles only up to 160 s.

**Test.** `server_that_keeps_returning_is_reported_later_until_it_is_stable`.
