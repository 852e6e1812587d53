# Trees on links that fade

All figures are from the simulator, 300 servers for an hour, one run a cell, on tuning seeds. To save the text coder's CPU time, bodies were
raw text shortened to the coded length (122 bits a message; 135 in the rows marked *). Runs of one setting differ by about 10%.

Short fades are now bridged by [lazy announcements](announcements.md), and cause no moves.

## The problem

With every HF link fading for 30 s in 330 (`long-fades`), p99 was 500 s and a sixth of all sends were refused. With 30% of them down for 120 s
in 360 (`flapping-links`) it was 800 to 1,200 s. The suspected causes were confirmed by removing them one at a time:

- A link that was silent for 20 to 40 s left all 16 trees. Its child took any other parent, however thin, or dropped the root of its whole subtree.
- The parent dropped the child's rooms, and had to fetch them again afterwards. The messages of the outage then counted as catch-up, and held the newer ones.
- Admission took the resulting queues for an overload.

Keeping the link's session alone changed nothing: 544 and 491 s on `long-fades`, and 947, 786 and 771 s on `flapping-links`, with 850 to 2,500 refused.

## The design

Silence is a cost, not a verdict. A silent link stays in the trees, its expected remaining silence is added to its cost, and the ordinary parent
choice then moves as many trees as the other links can carry. That needs no second mechanism for a backup supplier, and degrades gradually: a camp with a
thin spare link moves its own tree first, since its messages have a hundred receivers each, and waits with the rest.

| Step, each on top of the last | `long-fades`, seeds 1 and 2 | `flapping-links`, seeds 1 and 2 |
|---|---|---|
| Hold the link and never leave it (100 servers) | 366, 292; 1,269 refused | 519, 1,078; 2,727 refused |
| And leave it for a cheaper parent with capacity (100 servers) | 183, 264; 418 refused | 395, 883; 692 refused |
| The same at 300 servers, with origins weighted * | -, 202 | 719, 663; 934 refused |
| Reported delays no longer suppress moves * | -, 194 | 582, 559; 10 refused |
| Leave after 20 s instead of 40; outages weigh 0.7 instead of 2; 122 bits | 163, 164 | 459, 415; 4 refused |
| Hold for 10 mean outages, at least 300 s, instead of 5 and 150 s | 158, 157 | 410, 464 |
| `Stall` records, and capacity up to 1.1 of the usable rate | 155, 156 | 402, 444 |
| A stall counts four times, and capacity up to 1.3 | 153, - | 364, 383 |

`Stall` looks small in that table because a summary used to carry the stall, slowly. With no news of it at all, `flapping-links` gave
510, 514 and 440 s against 410, 406 and 315 s, and `long-fades` 162 against 154 s.

A wrong guess was that moves were the harm, since there had been 13,000 in an hour. There are now more. The harm was their blindness, and nearly
every setting that allowed more moves did better.

## What gained nothing

| Change | `long-fades`, seed 1 | `flapping-links`, seeds 1 and 3 |
|---|---|---|
| None | 152 | 371, 273 |
| A prepared backup: keep every neighbour nearer the root feasible, and notice a silence after 12 missing messages instead of two unanswered requests | 150 | 357, 280 |
| That earlier notice, leaving after 8 s, and no limit on capacity | 154 | 348, 273 |

The first of these saves a round trip and about 15 s of detection, but the tail is not in the camps that can switch. Probing every link during the
warm-up, to learn its outages before the traffic, gave 202 and 219 s against 202 s. Counting outages twice in a link's rate made `flapping-links` worse,
753 against 719 s. A standing second subscription was not built: the neighbour would have to fetch the camp's rooms all the time, over links that are already the bottleneck.

## What remains

Two thirds of the tail of `flapping-links` is at about 12 camps whose links all flap, or whose steady link carries a quarter of their rooms. They
wait out single outages of 300 to 550 s, and then drain the backlog at half the link's rate. A fluid model of the thin cuts, with perfect use of every
link and only the receivers' side counted, gives 56 to 84 s of waiting at p99 and 110 to 146 s at p99.5. The trees are about three times above that, because a link can only take whole
trees, a relay also carries its children's rooms, and an origin behind such a link delays all its receivers.

## A parent that cannot hear the `Prune`

If the parent keeps a silent child, it keeps asking that child for the messages of origins that have moved elsewhere, and its other descendants starve.
Dropping the child after a short timeout costs grafts along the whole path in 16 trees at every fade. `Moved` is sent only when a server appears in two
subtrees. It also fires in voluntary moves, where it does nothing; it is a seventh as frequent as `Want`.

## Refusals

With these trees a few regional rooms still refused up to 170 sends a run on `flapping-links`: a quarter of their members were behind one outage. Excusing the
queue of the faded link alone would miss the links that take over from it. So a `Stall` says whether its cause is a silence, and every server below it
discounts that much delay for a limited time. An overload grows beyond the discount.

Random loss makes long silences on idle links, and reacting to them raised an idle link's use from under 2% to 2.3%. Without traffic only an unresponsive link is a stall.

## Real processes

`long-fades` with 60 servers, seed 21, ran once on real processes in real time at 2759ad3. Its p99 was 289 s and its worst server's 1,415 s, with nothing refused and no violation. On 24 seeds of the simulator they were 186 to 267 s and 319 to 688 s, so
it lay outside their spread. Of the 858 deliveries over 700 s, 848 were of one origin that sent a tenth of all messages, in the first 20 minutes; later windows had a p99 of 160 to 299 s. Its messages were held behind ones that
arrived 400 to 1,600 s late. We did not find the hop at fault. The same run showed that [spreading](spreading.md#an-origin-near-the-threshold) flapped.

## What releases the slowest deliveries

For each delivery of the slowest 1%, we followed the answer that released it back to its origin, and took its slowest hop. Seed 2, with sends until 1,700 or 1,900 s:

| Preset | The message itself | An earlier message | A filtered range that had crossed that hop before |
|---|---|---|---|
| `long-fades` | 33% | 19% | 38% |
| `relay-death`, bystanders' worst window | 28% | 8% | 57% |
| `flapping-links` | 53% | 29% | 7% |
| `radio` | 70% | 17% | 4% |

On the last two, a few thin links or full radios are overloaded. On the first two, a `Graft` adds a server, which voids the new ancestors' coverage, so its request climbs toward the origin and back, over links that fade. Two changes
together would avoid most of that, and were not built: coverage need not include the rooms that the origin is not in, and a filtered range could state that it has no message with recipients.
