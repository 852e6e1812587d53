# What people are shown

Using the page, the APIs and the operator's tools as staff would showed orders that could be missed, and status that said all was
well. These are the decisions behind the fixes. None was chosen by a benchmark unless a figure is given.

## The page

The page patched the DOM by hand, so a message could only be appended. Causal order, previews and translations all need a page that
renders from data. It now has one store and lit-html 3.3 (7 kB). Preact with htm is of similar size, but lit-html needs no
component model for a page this small, and works under Trusted Types with one policy.

A browser allows six HTTP/1.1 connections to a server, and each tab held one. Options:

| Option | Why not |
|---|---|
| HTTP/2 | Browsers use it only with TLS, which many camps lack |
| Web Locks | Needs a secure context too |
| A shared worker | Missing from older Android browsers |
| Only visible tabs stream | Hidden tabs make no sound, and six visible windows still fail |
| One stream, shared over a `BroadcastChannel` | Chosen. The tab that was shown last reads it |

A first version of the shared-phone fix stopped checking the token once a tab had shown the sign-in form, so that tab missed the next
user's sign-in. The browser test found it.

## Small phones

The tests ran at 360 px and asserted that nothing was wider than the screen. Screenshots at 320 and 390 px in all four languages showed more, and `test_page_phones.py` now checks each element of each view.

| Defect | Fix |
|---|---|
| A style rule had been inserted into another's list of selectors. Room names were 44 px wide, and in Arabic their ends were off the screen | The rule is back in place |
| With two buttons, a room's summary wrapped to four lines | It has a row of its own |
| A dialog's error appeared below its visible part, so a refused send looked like no reaction | A new error scrolls into view |
| Reply, Correct, Withdraw, summaries and checkboxes were 18 to 27 px high | 40 px on touch screens |
| Android's back gesture closes a dialog, which lost a form's definition or a state's note | Both are stored like answers |
| Cancel closed a slow upload's dialog, and the photo was still sent | It aborts the request |
| The page for bundles, which drivers use, was only in English and had the desktop's small controls | It follows `Accept-Language`. Errors are translated too. An offset or a system error follows in English, for the operator |

## Previews

A notice in memory would be lost at a restart, and replaying all held messages at each connection would repeat them. A preview is
therefore a timeline row: the cursors that every client has already pass it once, and it counts as unread. Showing the message deletes
the row and remembers its position, so that reading the preview counts as reading the message.

In Matrix the preview has its own event ID. With the message's ID, clients would drop the real event and keep the wrong order. A
redaction of the preview would show "message deleted" under an evacuation order.

## Unread messages

One read position for each room cannot say "I saw the urgent message but not the 200 before it", nor keep a late arrival unread. Read
marks are ranges of arrival positions, merged when nothing unread lies between them, so a user who reads everything has one row.
Urgent messages have their own partial index, so their count does not depend on how many others came after them.

## Delivery answers

A query is shorter than its message and overtook it, so camps answered "missing" a second before they showed the order. Repeating the
query would cost a second flood. A server that lacks the message now keeps the query open for two minutes instead. Later repeats happen
only while a client reads an incomplete answer, so an answer that nobody looks at costs nothing.

## Reachability and delay

Only a root knows who is in its tree, and only a supplier knows how long its queue is. Both now tell their neighbours, and only when
something is wrong. A report from the root alone was not enough, because a silent link stays in the trees for minutes: each node also
reports the servers beyond its own silent links.

The reports first had a timer of their own. Its random jitter changed every seeded simulation, and one test's precondition no longer
held. They now share an existing timer, which also saves a wake-up.

The first test of the delay report failed once in six runs. The report was right: coding each long random text took longer than the
link took to carry it, so no queue formed. The test now queues its messages in one transaction.

Nets first carried neither report, so a camp with only a radio showed every camp as reachable and was never behind. A parent now
announces both once for all its children, ahead of the messages. That replaced a field with which only a survey learned of a net's delay.
Children send no report: it would cost a slot of each, and their parent's tree drops the cut-off servers a few minutes later anyway.
On an overloaded `nets` of 100 servers (simulator, seeds 21 to 23) p99 went from 308, 335 and 278 s to 288, 341 and 264 s, which is noise.
