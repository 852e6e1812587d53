# Rival coordinators destroyed each other's plans for half an hour

**Found by** a model that tested stalls in the simulator, and then the model that fixed the nets, on 120 random nets.

**How it showed.** Mercury nets that started under load, or whose coordinator restarted, delayed messages by up to 4,803 s in the simulator. It was not reproduced on real processes.

**Cause.** Without carrier sense, two terms on one net have cycles of the same length, so a grant or a plan that collides once does so in every cycle. Several things started such a second term:

- The wait by capacity class could cancel the stagger by index, so two stations started together.
- A station replaced a working coordinator at any time, often while that one could not hear it.
- In a term's first cycle the cycle's length was still 0, so a handover was due at once. After a retirement, that passed a net through five coordinators.
- Orphans ignored the key requests of their restarted coordinator, and elected a weaker station, which it then replaced.

**Fix.** Without carrier sense, every station has a start time of its own, and those with links come first. A replacement starts in its own slot, with a grant to the old coordinator, which then listens for a cycle. Rivals add random pauses. A replacement that nobody follows yields and tries again. A handover waits for four real cycles. Orphans grant the key to their coordinator, which then resumes at once.

The pauses and the listening alone were not enough: on a busy net the only free time is the rival's own slot, which a random start rarely meets. Answering the restarted coordinator's requests was not enough either, since they collided with the orphans' reports.

| 120 random nets of 3 to 32 stations, simulator | Median of the longest delay | 90th percentile | Nets over 900 s |
|---|---|---|---|
| Before any fix of the nets | 202 s | 1,178 s | 16 |
| Without overlaps, and with unasked grants | 204 s | 803 s | 10 |
| With own slots, listening and pauses | 201 s | 670 s | 9 |
| With the rest | 182 s | 541 s | 5 |

Two of the five were traced. One is a 150 bps net with four relays that is over its capacity and refuses almost nothing. The other is a slow net with ten hidden stations, which get the key only three at a time. Both are open.

**Cost.** A net without carrier sense and without links forms later by about 8 s for each station, less 40 s.

**Tests.** `net_without_carrier_sense_forms_under_load_whichever_station_has_the_link` and `restarted_coordinator_resumes_net_without_carrier_sense` in `nets/access.rs`.
