# Some station of a very lossy net is catching up at each sample

**Found by** the fuzzer, on `--nets` seeds 100350363, 200310643 and 300501597. **Not changed**, since no answer is wrong.

**How it shows.** All messages are delivered, but at each of the 12 samples of the idle phase one station or another reports that it is catching up. The first seed has 27 servers, and pairs with 30% loss.

**Cause.** In the traces of the first two, stations lose every frame of their parent for minutes, and then report that they are not connected. After the next frame they report that they are catching up,
for 45 s and three cycles, in which the parent can announce what they have missed. The check needs all servers to be settled at one instant, so such a seed passes or fails with any change of timing.

**Why it stays.** For a station, an idle net whose plans were lost and a cut during which messages were sent look the same until the stream resumes. It must not say that it is up to date in the second case.

**Test.** `station_that_misses_plans_of_idle_net_is_up_to_date_again_within_minutes` shows that both reports end.
