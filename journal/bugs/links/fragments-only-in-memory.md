# A long message blocked its origin at a camp with short contacts

**Found by** a model that tested overload independently.

**How it showed.** A 100 bps camp that ran for 5 minutes at a time showed none of 6 messages after 6 contacts and 41 kB.

**Cause.** Acknowledged fragments were only in memory, so each start fetched the message from its first byte.

**Fix.** Each incomplete message is stored before its fragment is acknowledged, and reported in `Partial` after a start. It is deleted when it is complete, or
within an hour of its arrival by another link.

**Cost.** One write for each frame with a fragment.

**Test.** `transfer_resumes_after_each_restart_of_its_receiver`.
