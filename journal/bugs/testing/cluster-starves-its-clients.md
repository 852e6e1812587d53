# On a busy host, `thicket cluster run` starved its own clients

**Found by** a model that ran `chaos` with 300 servers beside other work.

**How it showed.** 7,437 of 12,361 sends timed out although the servers were nearly idle, 450,000 deliveries were recorded within a minute after the load, and faults came up to 30 s late, which the checker reported as second crossings.

**Cause.** The interval between two collections of the traces counted from the start of the first. Once a collection took longer than that, the runner handled one client event between two of them.

**Fix.** The interval counts from the collection's end.

**Tests.** None, since it takes an overloaded host.
