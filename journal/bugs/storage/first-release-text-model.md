# Messages of 0.1.0 were shown as other text

**Found by** a model that tested upgrades independently.

**How it showed.** At a camp that fetched them after the upgrade, "Evacuate the lower camp before 18:00" read "I'm getting the same hg code 200".

**Cause.** The lineage records of 0.1.0 give its built-in model the code that now means the present one, and a later `Name` did not correct a known log.

**Fix.** A log that is said to have the present model has that of 0.1.0 if a log of that release names it, or if a neighbour says so. No new log is written with that model.

That did not help a server that had already stored them, or one whose supplier passed on the wrong model. Only 0.1.0 wrote text without a room clock, and it had no second built-in model, so the decoder now takes that release's model for such a message. The upgrade deletes their cached text.

**Failed attempts.** Correcting the stored logs along their lineage was rejected. The previous release could write a log with the first model, if `text.model` named it, after one with the present model, whose text that would have garbled.

**Cost.** None.

**Tests.** `logs_of_first_release_keep_its_text_model` in the core's `log/tests.rs`, and `message_that_was_fetched_with_the_wrong_model_gets_its_text_back` in the daemon's `upgrade.rs`. No test covers the deletion of the cached text.
