# A station changed its parent every two minutes after a one-way cut

**Found by** the fuzzer, on `--nets` seed 53008707, which failed on 3ade0ca and then passed by chance until it was made a test.

**How it showed.** A station on two nets joined its parent again and again for good, and the slower net stayed 31% busy with
nothing to send.

**Cause.** On the faster net that parent no longer heard the station, and coordinated a term of its own. The station preferred the
faster net and left its working session. That made its own term busy, which shortened its timeouts, so it gave the new parent up
within seconds. No join counted as failed, and it returned to the slower net.

**Fix.** The coordinator of another term replaces a parent only if its backbone is better. If the two hear each other, their terms
merge first. A station in a minority still tries such a coordinator of the majority, and may then alternate in the same way. That
was not tested.

**Test.** `station_keeps_its_parent_although_it_hears_deaf_rival_coordinator_on_faster_net`.
