# Messages of 0.1.0 were shown as other text

**Found by** a model that tested upgrades independently.

**How it showed.** At a camp that fetched them after the upgrade, "Evacuate the lower camp before 18:00" read "I'm getting the same hg code 200".

**Cause.** The lineage records of 0.1.0 give its built-in model the code that now means the present one, and a later `Name` did not correct a known log.

**Fix.** A log that is said to have the present model has that of 0.1.0 if a log of that release names it, or if a neighbour says so. No new log is written with that model.

**Cost.** Messages that the previous release has already stored with the wrong model stay wrong. If an origin switched to a trained model under 0.1.0, a relay that is itself catching up can still pass on the wrong model for the log before.

**Tests.** `logs_of_first_release_keep_its_text_model` in the core's `log/tests.rs`.
