# The history of 0.1.0 was out of order at a joining camp

**Found by** a model that tested upgrades independently.

**How it showed.** Eight counts of one origin read 7, 8, 6, 1, 3, 2, 4, 5.

**Cause.** Such messages have no clock, so they sorted by arrival, and a backfill fetches the logs side by side.

**Fix.** A fetched message without a clock is ranked by the number of its origin's older logs, and then by its sequence number.

**Cost.** Among different origins, the order of such history is still arbitrary.

**Tests.** `history_of_first_release_is_in_send_order` in the store's `timeline.rs`.
