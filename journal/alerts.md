# Alerts without the internet

An order ended at the server while the phone was in a pocket. Web Push needs the internet, and a native app is a second product. ntfy's Android app holds a plain
HTTP stream to any server, so the server speaks that subscription API. [The manual](../docs/manual/alerts.md) describes the result.

## What ntfy's clients do

These are from its documentation and from the source of its Go client and Android app.

| Behaviour | Consequence |
|---|---|
| The command line reconnects after 10 s and sends no `since` | ntfy's own server would replay nothing, so an order during a restart would be missed. Each topic stores the last alert that a stream has had |
| The app follows all topics of a server on one connection | A revoked topic in the list is ignored. Refusing it would silence the phone's new topic |
| The app resumes with the ID of its last message | A repeat has a new ID that starts with that of the last alert |
| The app times out after 77 s, and does not reconnect after a WebSocket close frame | Keepalives every 45 s, and the connection is dropped without that frame |

`axum-server` turns off upgrades with `http1_only`, so the first WebSocket test got a closed connection. HTTP/2 is now allowed no streams instead.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| What a topic is | A token of its own, which would outlive a sign-out on a shared phone | Columns of the device's token row, so every revocation, restore and repair already covers it. Its name is derived from the token, so only a hash is stored and the page can still show it again |
| What alerts | Deriving alerts from the unread messages. A user who joins a room would be alerted for all its old orders | A row for each topic and message, written once on arrival, without text. Access, withdrawals and read marks are checked at each sending |
| One cursor or two | One, with which an order would wait for a backlog to be decoded in search of mentions | Urgent rows have their own, which needs no text |
| What a refill is | Age alone, which would silence an origin with a wrong clock for ever. Everything while catching up, which would silence new orders for hours | Both together: it arrived during the recovery, and was sent before that began, or before the server last showed a message if that is known |
| A restore's refill | That rule. A tester's order from a clock that was ahead sounded the siren again, and one that a cut had delayed would not have alerted | The ranges of each log that the replaced database had shown. Minutes remain for a database that cannot be read |
| What a restore keeps | Only the topics, which ended the repeats of unread orders | Also their unread urgent alerts, which are not pruned before the refill has brought their messages back |
| When an order is read | As soon as it is on a screen. An unattended laptop would end the phone's repeats | [Only while the page is in use](bugs/page/page-third-review.md) |

## Speed

[The figures](../docs/performance.md#alerts) meet the target of 2 s. At first, 50 orders at once to 1,000 topics took 7.7 s and 13.8 s of CPU. The profile showed a cold database snapshot
for each wake of each stream, thread switches, and scattered index writes. Streams now share a message's view, an order's topics are looked up together, and its rows are
written in index order. That takes 1.6 s and 2.3 s of CPU. The three changes were only measured together.

The benchmark first counted from the order's row in the timeline. An order that overtakes a long text or a backlog is alerted as a preview, before it has that
row, which gave negative delays. It now counts from the send, which includes the link.

## Orders from the outage of a lost disk

They count as refill and do not alert. An empty disk cannot tell them from orders that its users had read: the two tests differ only in whether the old disk was running. None of these designs was built.

| Source of the outage's start | What stands in the way |
|---|---|
| The last own message that returns, or a fixed age | A camp that mostly reads would be alerted for days of old orders, and refills must never alert |
| A message from each neighbour with when it last heard the old disk | It follows that neighbour's whole log, so it arrives at the end of the refill, hours late on HF. One neighbour's answer is not enough, since it may have been cut off for a week |
| The same in a record at the start of a session | Timely, and the one to build. It needs records on links and on nets, a time that outlasts the neighbour's restart, and a second pass over the rows that arrived before the last answer |

No record of wire version 8 can replace that one. `Unreachable` has no time, and a survey's time since a neighbour was last heard starts again with the new disk's first frame and is not stored.
So a fix changes the wire format.

The disk also takes the accounts and topics, and a topic is not alerted for what arrived before it. So the last design by itself would reach only `on_urgent`. A user who sets up a new topic is on the page, which shows those orders as unread.

## Open

- No real phone has been tried. Try a locked Android phone first: the `ntfy://` link from a camera app, a private certificate, and Doze.
- The trigger `recovery_begun` marks a refill from the table `recovery`. It has to follow when the recovery state moves into the core.
- A withdrawal does not remove a notification that a phone already has.
