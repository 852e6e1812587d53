# After 512 starts an origin forgot who held a message

**Found by** the model that wrote the record of second copies, by reading it. It was then repeated on real processes.

**How it showed.** A recipient was reachable, but behind. The origin restarted 520 times, and sent a message in each run. Then the holder of the first message died, the origin reported nothing unsent and was closed,
and the message was lost. About 50 changes to spreading have the same effect, since each starts ten logs.

**Cause.** To bound its memory, the origin took the oldest of 512 pairs of a holder and a log to be delivered.

**Fix.** Those entries move to the disk instead. An entry has no effect while its holder is reachable, so they are loaded again when the holder is unreachable, is retired or has lost its disk, and after the origin's rollback.

**Failed attempt.** Removing the limit alone fixed the loss, and failed `heap_does_not_grow_with_the_starts_of_an_origin` with 900 bytes for each start.

**Cost.** One new state key. Each start reads the dormant values once, about 100 bytes for each earlier start that has sent something. While a holder is gone, its entries are in memory.

**Test.** `copy_is_renewed_after_many_starts_of_origin` and the unit tests in `second_copies/dormant.rs`.
