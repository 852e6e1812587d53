# The alternatives: full mesh, flooding and Plumtree

## Problem

Several load-balanced trees are more complex than flooding or an existing Plumtree crate. They are justified only if
those fail on the same links and traffic when given every reasonable advantage.

## Method

`crates/thicket-compare` runs them on the link model; `docs/development/scenarios.md` defines the systems, the mappings of rooms and
the capacity criterion. All figures here are from the simulator.

The scenarios are the acceptance `peak` scenarios, from a generator outside this repository: 300 servers, about 620
links, 1,250 rooms and 5 messages/s for an hour, with corpus text of 60 bytes on average. Settings were tried on seed 1,
and results are from seeds 11, 12 and 13. `thicket scenario generate peak` makes scenarios of the same scale.

```sh
cargo run --release -p thicket-compare -- SEED11/scenario.json SEED12/scenario.json SEED13/scenario.json
```

Reliable links could be given to them in two ways. Running them over Thicket's own link layer would charge them about
12 bytes a frame, and would make their result depend on our tuning. An ideal transport costs nothing and learns of each
loss at once. Only the second was built, because it cannot be blamed for a poor result.

## Results with raw text

Each cell is seeds 11 / 12 / 13. A capacity of 0 means that even 0.04 messages/s failed.

| System | Mapping | Capacity, messages/s | Within 120 s at 5 messages/s, % | p50 at 5 messages/s, s |
|---|---|---|---|---|
| Full mesh | | 0 / 0 / 0 | 7.8 / 7.7 / 7.4 | undelivered |
| Flooding | federation | 0.18 / 0.18 / 0.18 | 5.2 / 5.4 / 4.5 | 4,962 / 4,959 / 6,369 |
| Flooding | room mesh | 0.44 / 0.40 / **0.46** | 29.3 / 29.2 / 24.2 | 808 / 791 / 920 |
| Flooding | room tree | 0.33 / 0.37 / 0.44 | 22.4 / 25.5 / 20.2 | 1,448 / 1,478 / 1,764 |
| Plumtree, defaults | federation | 0 / 0 / 0.04 | 1.8 / 1.9 / 1.7 | undelivered |
| Plumtree, defaults | room mesh | 0.16 / 0.19 / 0.13 | 4.4 / 4.4 / 4.1 | undelivered |
| Plumtree, tuned | federation | 0.08 / 0.10 / 0.09 | 2.2 / 2.4 / 2.1 | undelivered |
| Plumtree, tuned | room mesh | **0.60** / **0.42** / 0.42 | 13.4 / 13.9 / 11.8 | 2,168 / 2,262 / 2,519 |
| Plumtree, either | room tree | 0.20 / 0.25 / 0.27 | 9.4 / 14.0 / 6.8 | 3,339 / 3,356 / 3,856 |

At 5 messages/s none has a p99: more than 1% of pairs are undelivered an hour after the last send.

## Results with Thicket's text codec

Measured at commit `bdac5ef`, whose codec takes 123 bits a message on this corpus, with
`--text coded --systems full-mesh,flooding,plumtree-tuned,thicket`.

| System | Mapping | Capacity, messages/s | Within 120 s at 5 messages/s, % | p99 at 5 messages/s, s |
|---|---|---|---|---|
| Full mesh | | 0 / 0 / 0 | 24.9 / 23.4 / 22.8 | undelivered |
| Flooding | federation | 0.53 / 0.52 / 0.55 | 35.8 / 36.3 / 29.8 | undelivered |
| Flooding | room mesh | 1.25 / 1.24 / 1.36 | 89.1 / 86.2 / 84.7 | 2,077 / 2,701 / 3,562 |
| Flooding | room tree | 1.01 / 1.19 / 1.36 | 68.5 / 66.9 / 63.5 | undelivered |
| Plumtree, tuned | federation | 0.15 / 0.15 / 0.15 | 4.0 / 4.3 / 3.9 | undelivered |
| Plumtree, tuned | room mesh | 0.65 / 0.62 / 0.71 | 28.1 / 28.7 / 23.6 | undelivered |
| Plumtree, tuned | room tree | 0.34 / 0.40 / 0.46 | 25.4 / 27.8 / 22.3 | undelivered |
| **Thicket** | | **8.41 / 7.68 / 8.04** | 100.0 / 100.0 / 100.0 | 38.8 / 40.8 / 42.0 |

Thicket has 6.7 / 6.2 / 5.9 times the capacity of the best alternative with the same codec, and 14 to 18 times that of
the best with raw text. The codec about triples flooding's capacity. It helps Plumtree less, because the crate adds 41
bytes to each payload and announces each message with a 32-byte hash.

The gain is not from sending fewer bytes in total. At 5 messages/s Thicket offers 81 to 83 wire bytes a pair, hints and
control included, and flooding on the room mesh offers 68 to 71, with the same p50 of 16 to 18 s. They differ in the tail.

Thicket with one tree and with raw text can be selected, but was not measured on these seeds. The comparison has no
variant of Thicket that ignores load.

## Other settings that were tried

Seed 1, raw text, room mesh. Differences of 5% are within the resolution of the search.

| Change | Flooding, capacity | Tuned Plumtree, capacity |
|---|---|---|
| None: mesh degree 5, graft timeouts 60 and 30 s | 0.37 | 0.53 |
| Mesh degree 3 | 0.37 | 0.53 |
| Every link between the overlay's nodes | 0.37 | 0.55 |
| Graft timeouts 20 and 10 s | | 0.55 |
| Graft timeouts 120 and 60 s | | 0.51 |

So the mapping of rooms matters, by a factor of 2 to 7, and these settings do not.

## Wrong guesses and failures

- The room tree has no duplicates and no announcements, and was expected to be the best mapping. It sends about half
  the bytes of the room mesh, but has less capacity. The likely reason is that the fastest-path trees of all rooms
  share the same few links, while a mesh delivers around a queue.
- The first transport reserved a receiver's shared modem for frames that were then lost, and never released the
  reservation, so senders stalled on `any-to-any`. That would have understated the alternatives. The test
  `transport_loses_nothing_under_overload` found it. `peak` has no shared modems and was not affected.

## Limits

At 0.4 messages/s an hour has only about 1,400 messages, so a few long ones decide a thin server's p99, and capacity is
noisy between seeds. The search assumes that a system which fails at one rate fails at all higher ones. The overlays
ignore shared modems, so results on `uplink` and `any-to-any` would be less fair; they were not measured.
