# A joiner got an order without its correction

**Found by** a model that reviewed the causes of other finds, and then reproduced this one on real processes.

**How it showed.** An origin posted an order in an open room, restarted, corrected the order, and wrote 1,050 messages in another room. A server that joined showed the order and never the correction.

**Cause.** The backfill applied its depth to each log, and a restart starts a new log. The result was the end of every log, which is not a suffix of the origin's send order.

**Fix.** `log/backfill.rs` spends the depth across the origin's logs, newest first, and backfills everything that is not known to be older than the message at which it ends. An unfinished
backfill for an earlier join releases the new room's messages too, so a new backfill also covers everything after that one's position.

**Cost.** A joiner gets less history from an origin that has restarted: the documented amount, and no longer that amount for each restart.

**Tests.** `backfill_depth_selects_suffix_of_send_order`, `backfill_from_message_includes_later_logs` and `short_backfill_continues_unfinished_one_through_later_logs` in `log/tests.rs`.
