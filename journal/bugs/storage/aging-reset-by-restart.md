# A relay that restarted every few hours caused false gaps

**Found by** a model that tested the protocol's core independently.

**How it showed.** A camp behind a relay that restarted every 5 hours listed five lost messages of a room that it was not in.

**Cause.** Deferred filtered ranges became due 6 hours after a start, while retention counts running time across starts.

**Fix.** The running time since the last aging is stored.

**Cost.** One small commit every 5 minutes.

**Test.** `logs_age_with_running_time_across_starts` in `log/tests.rs`.
