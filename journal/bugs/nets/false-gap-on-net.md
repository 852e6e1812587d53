# A wiped coordinator declared a false gap

**Found by** a model that tested nets on real processes.

**How it showed.** It declared 11 messages lost while four stations held them on a lossless net.

**Cause.** A child answered a query after one cycle for each listed station before it, here 720 s, and each repeated query restarted that wait. The origin waits 270 s.

**Fix.** Only heard stations count, the last answers after at most 120 s, and a repeated query keeps its time. A server on a net waits eight cycles longer before it declares a gap.

**Cost.** More stations may answer with the same message, and a true gap appears later.

**Tests.** `wiped_coordinator_declares_no_gap_while_last_station_holds_its_messages` in `nets/replication.rs`.
