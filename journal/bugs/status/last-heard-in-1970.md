# A camp was last heard of in 1970

**Found by** a model that tested the web page independently.

**How it showed.** `last_heard_at_ms` was 16,780 for a camp that had only started.

**Cause.** A lineage record has `sent_minute` 0, which was taken as its time.

**Fix.** A record without a time is ignored.

**Test.** `record_without_a_time_does_not_count_as_hearing_of_its_origin` in `thicket-sim/tests/simulation/status_accuracy.rs`.
For the page, `test_camp_that_has_only_started_was_not_last_heard_of_in_1970` in `tests/clients/test_page_missing_history.py`.
