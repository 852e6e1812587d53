# Up to date as of a time

[The specification](../docs/protocol/freshness.md) has the rules. All figures are from the simulator, unless they say otherwise.

## The problem

A server was up to date unless a neighbour warned it. After an idle metered link had failed, nobody could, and real processes claimed to be up to date for 30 to 37 minutes while an order waited.

## Options

| Option | Result |
|---|---|
| Report a silent link as a warning after 10 minutes | Not built. Each idle metered link would raise and end a warning at every server twice an hour |
| A watermark in each tree, queued behind the data | The full design, below. Not built yet: it changes the frames of links and nets |
| A bound on the silence beyond each neighbour, which each of its frames renews | Chosen. It sends nothing in a steady state, and any silence ages the claim |

There are two times, so that one rarely heard camp does not make all others look stale, and no list of camps is needed.

## What failed

- **Dropping a link's level when the trees gave it up.** The lower bound then overtook the list of unreachable servers. The fuzzer's new oracle found that in 4 of its first 200 cases. A neighbour now counts for 5 more minutes.
- **An oracle without tolerance.** The bound is the highest of the links, and not their sum, so it assumes that a report crosses the federation in 4 minutes. Over 11 hops with 30% loss the claim passed a failure in 8 of 60 runs, by up to 552 s, and on slow shared modems by about 90 s.
  The oracle allows 10 minutes, and the rest is a known issue. `--nets` seeds 8041 and 8380, 2 of 400, exceed that too, and are not traced. A sum would be exact, but every link would then carry reports, and each move would change them.

## The full design

The times have a floor of 10 minutes, and rely on `Lag`, `Backlog` and `Delays` for messages that wait. To remove both:

1. A frame that is sent anyway carries an age for each tree, at most once in about 500 times its airtime. It is a data item that is never resent and never causes a frame or an acknowledgement, so an idle or metered link stays silent.
2. The age toward a neighbour is the highest of those from the other neighbours in that tree, and of the oldest message that the neighbour has requested and not acknowledged.
3. The age from the parent gives the first time, and that from all neighbours the second. A net's parent puts its ages into its plan, and a child into its report.
4. The three warnings then only supply `missing_count` and `behind_s`, and `Delays` can go.

## The status that lingered on a net of 100 bps

After a cut, recipients of an 8 kB message reported catching up for 1,700 to 2,700 s after its arrival, on each of 29 seeds. The status was right that something waited: the parent repeated its request while the
900 s transfer was running, and each repetition queued the whole message again. A queued answer now serves all requests, which leaves 550 to 600 s. The rest is one request that crosses the last part.
The parent should not request a message whose parts are arriving, but a sender can abandon a transfer without saying so.
