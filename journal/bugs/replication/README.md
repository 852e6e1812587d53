# Bugs: replication

- [A camp that was added to an older federation reported lost messages](added-camp-false-gaps.md)
- [A congested former parent kept a server from asking its new one](cancel-blocks-new-supplier.md)
- [A message at a change of spreading exceeded the latency bound](change-of-spreading-delays-message.md)
- [A declared gap made other servers show expired messages again](declared-gap-repeats-expired.md)
- [Joining an open room reported lost messages in other rooms](false-gap-after-join.md)
- [An origin declared a message lost that a reachable server held](false-gap-behind-slow-link.md)
- [A filtered range that exceeded a frame hung the node](filtered-range-exceeds-frame.md)
- [The first message after a restart exceeded the latency bound](first-message-after-restart-is-late.md)
- [A flood was not refused after the slow camp of a small room had restarted](flood-after-restart-of-slow-camp.md)
- [A gap vanished once its origin had left the room or was retired](gap-hidden-after-origin-leaves.md)
- [A federation that had grown accepted messages that arrived very late](grown-federation-has-weak-prices.md)
- [Retries of a long message kept an idle camp busy for an hour](length-refusals-keep-price.md)
- [A backlog of long messages starved live ones, and took half of a link](long-backlog-starves-live.md)
- [A lasting overload accepted an 8 kB report between two prices](long-message-accepted-between-prices.md)
- [One unstable station stopped all catch-up on its net](long-message-repeated-for-ever.md)
- [An urgent message was refused for its length alone](long-urgent-message-refused.md)
- [An order waited minutes behind a long urgent text of its camp](order-behind-long-urgent-text.md)
- [A record that skipped a segment kept the server from starting](malformed-record-stops-server.md)
- [An order that followed a long one waited behind its origin's whole queue](order-behind-normal-queue.md)
- [An urgent message turned live messages into catch-up](overtaken-messages-become-catch-up.md)
- [One user's room changes made a server refuse all urgent messages](records-take-urgent-reserve.md)
- [A relay's own order waited behind all catch-up](relay-message-behind-catch-up.md)
- [A relay's queue grew without a busy reply](relay-queue-without-busy.md)
- [A retired origin's gap was never declared while the root kept restarting](retired-gap-waits-for-an-unbroken-hour.md)
- [One origin's long messages starved another origin's longer one](short-transfers-starve-long.md)
- [One slow camp makes a room of up to four camps busy](slow-camp-makes-small-room-busy.md)
- [A clock that was set back by 3 to 10 minutes hid a flood](small-clock-step-hides-queue.md)
- [A burst of urgent messages stopped at 67% of an allowance](urgent-burst-waits-for-announcement.md)
- [Accepted urgent messages were over an hour late](urgent-messages-an-hour-late.md)
- [A relay with a wrong clock hid its queue after an outage](wrong-clock-hides-queue.md)
- [A courier left a camp with 4 of 5,000 messages](courier-leaves-messages-held.md)
