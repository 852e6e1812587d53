# The first message after a restart exceeded the latency bound

**Found by** a model that compared the pages of the manual.

**How it showed.** However long ago its origin had restarted, that message took one more round trip than the bound allows.

**Cause.** A start wrote its log's header only with its first message, which then waited for the log's announcement and the requests.

**Fix.** A start that has sent nothing writes the header after 180 s, within the 5 minutes for which the bound needs stable trees. It waits for a connection and for the end of a long catch-up.

**Cost.** Each such start is announced on every link of its tree, metered ones too, as a start that sends always was. Runs of under 180 s still cost nothing.

**Test.** `first_message_after_restart_takes_no_further_round_trip`.
