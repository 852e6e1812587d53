# An empty disk reported a complete history when the last origin's log was named

**Found by** an existing test, after a change to the first records of a session had shifted its timing.

**How it showed.** A wiped server that had waited for a cut-off origin said that it was up to date for some seconds, while all of that origin's messages were still on their way.

**Cause.** The wait ended with the name of the log. Its messages count as missing only a minute after they are known.

**Fix.** The wait lasts for 105 s more, within its limit of 10 minutes.

**Cost.** Such a server reports catching up for that much longer.

**Test.** `empty_disk_is_catching_up_while_its_neighbor_waits_for_the_history_too`.
