# Up to date as of a time

[The specification](../docs/protocol/freshness.md) has the rules. All figures are from the simulator, unless they say otherwise.

## The problem

A server was up to date unless a neighbour warned it. After an idle metered link had failed, nobody could, and real processes claimed to be up to date for 30 to 37 minutes while an order waited.

## Options

| Option | Result |
|---|---|
| Report a silent link as a warning after 10 minutes | Not built. Each idle metered link would raise and end a warning at every server twice an hour |
| A watermark in each tree, queued behind the data | Not built. Sixteen trees need about 200 bits a sample, so at 0.2% of a 100 bps link each hop adds up to 1,000 s. A moving subtree is in neither sample, so it needs a hold-down anyway. It knows no rooms, so one waiting message would age every camp |
| The highest bound on the silence of any link beyond a neighbour | The first version, up to 21e66908. It assumed that a report crosses the federation in 4 minutes. Over 11 hops with 30% loss the claim passed a failure in 8 of 60 runs, by up to 552 s, and the oracle had to allow 10 minutes |
| **The highest sum of such bounds along a path, with a list of the servers beyond rarely heard links** | Chosen. No run of those 60 passes the failure, and the oracle allows nothing |

A sum is what can be proved without traffic: each link can fail just before the report of the previous failure would cross it. It makes the times older, which is the trade-off. The page's banner therefore appears after 40 minutes instead of 20, and the test of a cut-off server
allows an age of 990 s before the cut instead of 700 s, and of 1,200 s after it instead of 900 s.
The list is what lets both sides of a metered link warn, and only in the rooms that it affects.

| Seed 501, 300 servers, after 30 minutes | `up_to_date_at_ms`: median age, highest | `all_up_to_date_at_ms` | Rarely heard |
|---|---|---|---|
| The first version, by its constants | 10 min | 10 min | |
| `peak`, with link bounds from 2 minutes | 21, 42 min | 53, 68 min | None |
| `peak` | 13, 25 min | 48, 62 min | None |
| `mixed` | 11, 23 min | 45, 63 min | None |

`peak` sent 5,509 reports in those 30 minutes, its start included. At about 50 bits each with their framing, that is 0.5 bps for each link of the tree. The second time is mostly the sum of the children's silences, since a child sends only acknowledgements.

## What the stricter oracles found

The fuzzer now also compares the time with each message that a server lacks, and requires a settled server to have a time.

| Seed | Cause | Fix |
|---|---|---|
| 50050 | A paced link sent acknowledgements while its reports waited for the allowance, and each renewed the claim | A frame says so if its records are delayed |
| `--nets` 97 and 51 | A server had left the tree, but was still heard on a net or an idle link. It was not listed, and no link's bound covered it | The time stands still for such a server |
| 200000004, `--rooms` 400316452 | A root had restarted, and reported a side without the children that had yet to return | It reports nothing until they are back or listed |
| `--nets` 8041 | A station had a route, but had not joined that parent, so it had no supplier at all | That parent counts as silent |
| `--fades` 28 | A paused process read old frames | No claim for 2 minutes |
| `--nets` 8380 | The oracle. A relay had a dead server's retirement, and so did not report it to a server without that update | The oracle excuses it |
| An SBD hub's restart, on real processes | The frames of a new session renewed the claim before any message was requested, and the time could not go back when the camp left the unreachable list | The hub adds the check-in interval at first, and the time for all servers can go back |
| 1495 | The oracle. It divided the remainder of a modem's allowance by a link's steady budget, and took a modem with 94% spent for a working one | The oracle uses allowances only |

Seeds 805 and 93 stay open, and no report can fix them. `Graft` records wait for a starved link, so the tree itself has a server in the wrong subtree. The tree has to leave such a link. Expediting the list was rejected, since it would spend the allowance on every nightly stop.

## Holding the times after a report

A campaign of 2,600 cases (seeds from 2,000,000, all modes) had 19 failures. In 14 a server's time for all servers was later than a message that it lacked, and in one later than a death. Most had one cause.
The bounds prove that a late message is *reported* within the claimed age. The code required that no report be active *now*. But `Lag` ends when its estimate falls below 45 s, `Delays` when a message
leaves a queue, and a known number is overdue only after 60 s. Between two such reports the time jumped over a message that was an hour late.

| Option | Result |
|---|---|
| Close each gap: keep each report until its messages are acknowledged and the next hop has reported | Not built. There are three reports on links and nets each, and a change of parent leaves a gap anyway |
| Put the age of the oldest waiting message into the bounds | Not built. Only tree 0 carries bounds, so each nightly catch-up would age every camp |
| Advance only to a time after the last report | Not built. With a bound of 48 minutes, one overdue number in that period would stop the time for ever |
| **Hold the times for as long as reports have lasted, up to their ages** | Chosen. All the traced cases pass. A message old enough to matter has caused a long report, and a short one costs as little |
| The same without the limit of an hour | `federation_that_exhausts_all_allowances_delivers_within_day` had no time at its end |

The price is that after a long cut or catch-up, the times stay old for up to their usual age once the catch-up has ended.
A founding start counts too. With all changes of this section, on `mixed` with 100 servers (seed 501, one run each), the median ages were:

| Time | `up_to_date_at_ms` before, now | `all_up_to_date_at_ms` before, now | Reports so far |
|---|---|---|---|
| 15 min | 16 min, no time yet | 39 min, no time yet | 924, 942 |
| 30 min | 9, 9 min | 39, 38 min | 1,081, 1,086 |
| 50 min | 9, 9 min | 20, 26 min | 1,303, 1,253 |

| Seed | Cause | Fix |
|---|---|---|
| A tester, on real processes | A camp left the unreachable list before its messages of the cut had arrived. The rule excused that, but a user cannot know who was listed | The time for all servers goes back to its value at the listing |
| `--nets` 2000099 | A station that kept restarting was heard, but had no session. Its bound ended with its return | Only the session's frames count, and a detached server's bound lasts 6 more minutes |
| 2000066 | A report was lost, and the next one waited behind it, in a frame that renewed the old bound | Such a frame renews nothing. A lossy metered link also has the unreachable list acknowledged |
| `--nets` 2000750 | Random loss made idle links' bounds rise and fall for ever | Without traffic, a bound that returns is held four times as long |
| 2000539 | A server moved to a link with a spent allowance, and its `Graft` waited for two hours | It leaves such a parent after 10 minutes. Seeds 805 and 93 still fail |

A flag on each frame that follows an unacknowledged report would also cover a lost report that no further record follows. It doubled the silence of idle metered links, whose reports are acknowledged only at the next
probe (the all-servers age in `rarely_heard_branch_ages_only_the_time_for_all_servers_elsewhere` rose above 9,600 s, against a limit of 9,000), so it was dropped. That case is wrong by at most one step of a bound, and no seed has shown it.

**Still open:** about one case in 500 omits a cut for an hour, or lists a returned server for half an hour (70067, 73, 2000699, 2000894, `--nets` 2000810). In each traced one, the hub's allowance is spent, its
slow modem has dozens of links, a net's budget pays for a few frames, or a link loses most frames. The news then cannot arrive in that time. The oracle was left as it is.
Seed 2001259 exceeds the healthy-path bound by 0.4 s, 15 minutes after its link was slow. That is the known issue of a rate that recovers only with traffic.

## What failed

- **Dropping a link's bound when the trees gave it up.** The lower bound then overtook the list of unreachable servers. A neighbour now counts for 5 more minutes.
- **A report as an ordinary record on a frame that is sent anyway.** Its acknowledgement was then requested in a frame of its own, which cost a metered leaf about 90 bytes a report.
- **Link bounds that rise only when they must.** The jitter of an idle link's probes crossed a step hours later, and each such step changes the sums everywhere. 8 of 300 seeds then had control bits after 6 idle hours. A new bound now leaves room for the jitter.
  In a chain of 25 metered links a change still spreads for hours, one probe a hop, so the fuzzer waits for that where servers are rarely heard.

## Why `Lag`, `Backlog` and `Delays` stay

The bounds cover silence, and those reports cover queues: the time allows a message 6 minutes only because a later one is reported. `Lag` and `Backlog` also supply `behind_s` and `missing_count` of 0.3.0's API, and `Delays` warns only the rooms of the messages that wait.
The hold relies on them too, so they cannot be derived from the times.
One rule became needless and is deleted: from 82% of an allowance on, `Delays` was never withdrawn, since the next report might not cross. That silence now ages the time.

## The status that lingered on a net of 100 bps

After a cut, recipients of an 8 kB message reported catching up for 1,700 to 2,700 s after its arrival, on each of 29 seeds. The status was right that something waited: the parent repeated its request while the
900 s transfer was running, and each repetition queued the whole message again. A queued answer now serves all requests, which leaves 550 to 600 s. The rest is one request that crosses the last part.
The parent should not request a message whose parts are arriving, but a sender can abandon a transfer without saying so.
