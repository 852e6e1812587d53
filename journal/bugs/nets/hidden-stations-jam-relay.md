# Hidden stations jammed their relay when a load began

**Found by** the model that fixed the overload behind relays, in the simulator.

**How it showed.** With five stations behind one relay, the relay lost the coordinator in 2 of 12 seeds, and started a rival term. The slowest message took an hour instead of 15 minutes.

**Cause.** The relay's first busy plan collided with an old slot. Its followers went on with the idle plan, and repeated their data in each of its short cycles, which destroyed the coordinator's plans at the relay. Without a plan the relay had no turn in which to correct them.

**Fix.** A hidden station whose data has waited for 1.5 cycles of an idle plan, in which its relay was silent, takes only every fourth turn. None of 24 seeds then has a rival term, and the slowest message takes 814 to 1,080 s.

**Cost.** After two losses in a row, a hidden station on an idle net repeats its data up to three cycles later.

**Test.** `hidden_stations_that_miss_start_of_load_do_not_jam_their_relay`.
