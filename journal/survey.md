# The view of all camps

## The problem

Headquarters needs every camp, when it was last heard of and how far behind it is, for under 1% of the wire bytes. The reports in
[clients.md](clients.md) tell a server only who is cut off and how late its own messages are. They give no positive evidence: a camp that is
not reported may have died a minute or, on an idle link, much longer ago.

## Options

| Option | Why not |
|---|---|
| Each camp sends a stored status message to headquarters (not built) | Every relay stores and syncs it, it queues up during a cut, and headquarters must be configured |
| Flood the list of late camps, like that of unreachable ones (not built) | It changes most when the links are overloaded, and still proves nothing about a silent camp |
| A delivery query for the federation room (not built) | It has no field for a delay, does not cross nets, and each asker pays again |
| A query on demand, whose answers relays merge and share | Chosen |

Any user of any camp can open the view, so the cost must not grow with the askers. A relay asks a neighbour at most once in 8 minutes, and otherwise
repeats the answers with their age. An age counts back from the query's arrival, and the asker counts it back from when it sent the query. The result is
never too recent, however long the records waited, and needs no shared clock.

## Figures

Simulator: `survey_cost SCENARIO 0 1`, 300 servers, an hour with the view open, with the survey as of df1dc1b, on seeds 21 / 22 / 23. A survey changes the order of
random events, so differences of 0.3% and of a few seconds are noise, which explains the negative ones.

| Scenario | Added wire bytes | p99 without, s | p99 with, s | Median round, s |
|---|---|---|---|---|
| `peak` | 0.38 / -0.26 / -0.06% | 37.7 / 33.5 / 34.8 | 38.1 / 33.8 / 35.3 | 90 / 105 / 100 |
| `nets` | -0.18 / -0.05 / 0.42% | 124.8 / 115.7 / 120.2 | 129.0 / 120.9 / 122.5 | 285 / 240 / 305 |
| `idle` | 1.2 / 0.5 / 1.9% | | | 350 / 280 / 300 |

The first round of `peak` and `nets` had 293 to 300 answers, and each later one 300. In an earlier run, at 1c68e78, the p99 of `nets` changed by -2.4 / -5.7 / +0.8 s,
30 askers on `peak` added 0.20 / -0.11 / 0.15%, and one asker at 0.3 messages a second added 0.15% (seed 21).

A federation with no messages at all misses the 1%: the survey adds 5 to 18 kB an hour to 950 kB of keep-alives. It is that little because optional records wait for a
frame that leaves anyway. Sent at once, and with losses detected as fast as for messages, a round of `idle` took 70 to 90 s instead of about 300 s, but added 29% on all
three seeds. That was a change of one line in `Record::is_advisory`, and was not kept.

## What went wrong

- Each relay sent a partial report every 2 minutes. Above a lost frame those waits added up, level by level, and one round of `idle` ended with 82 new answers. A
  relay now merges for 2 minutes and then passes answers on as they come; the worst full round has 277. Answers stand for 30 minutes, so the view stays complete.
- The browser test opened the view seconds after a start, and saw 1 of 3 camps up to date until the next round. A starting server now delays its answer.
- A net full of long messages reported no delay, because such messages leave the queue at once and are sent in parts. Their remaining bits now count.
- Wrong guess: that a test could bound the cost by comparing wire bytes on an idle chain. The survey replaced keep-alives there and added nothing. The test counts records instead.
