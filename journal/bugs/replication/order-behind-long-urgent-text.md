# An order waited minutes behind a long urgent text of its camp

**Found by** a model, on real processes.

**How it showed.** Five seconds after an urgent list of 8,192 bytes, an order from the same camp took 237 s over three hops of 300 bps, against 7 s alone.

**Cause.** The list spent its origin's whole share of the urgent queue on each link. The order was therefore deferred to the live queue, which urgent fragments precede.
Deadlines also kept an origin's urgent messages in order, which gains nothing, since each is previewed on arrival.

**Fix.** Urgent messages have four length classes, and one counts only the messages of its own class and of lower ones, in its origin's share and in its deadline.
Short messages are charged to the higher classes too, so the origin's share in the long run is unchanged. A single threshold would have left an order of two frames behind the list.

**Tests.** `preview_of_order_overtakes_long_urgent_message_of_its_origin_on_each_hop`. `pasted_report_is_refused_under_congestion_and_delays_no_order` has its urgent case again, with the earlier limit of 40 s.
