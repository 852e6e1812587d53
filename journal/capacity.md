# Capacity

All figures are from the simulator, on `peak` with 300 servers and tuning seeds.

## Header bits behind a queue

At 10 messages/s the full links of 100 to 300 bps carried text for only 56% of the time. Headers took 45 to 54 bits a message there, against 31 on
an idle link. We logged each item on those links (seed 22). Its codes had been fitted to idle links, and a queue defeats three of them:

| Field, mean bits behind a queue of over 10 s | Before | After | Cause and change |
|---|---|---|---|
| Minute | 3.7 | 2.2 | It was relative to the sender's clock. It is now relative to the frame's previous message |
| Room clock | 7.3 | about 5.8 | Trees with different queues reorder a room. The windows now reach further back |
| Start | 5.7 | 4.8 | 28% of the items lie behind an urgent message that overtook them, and needed an absolute number, which grows with the log |

Those are computed from the log. An adaptive arithmetic coder would save a further 1.7 bits on the stream, 1.3 on the room and 1.0 on the user, or 2.5% of
a message. It needs a model that both ends agree on despite lost and reordered frames, and was not built.
