# An incomplete net item is decoded again for each frame

**Found by** a model that audited the code, by reading. **Not changed**, since the cost is bounded and small.

**Cause.** The arithmetic decoder keeps no state between frames, so each frame that extends an incomplete item decodes it from its start.

**Measured** with a development build on a loaded machine. Messages are sent in parts of 256 bytes, so only subscriptions and requests are long.

| Item | Frames of 200 bytes | Frames of 4 bytes |
|---|---|---|
| An opaque part of 2 kB, the longest that is accepted | 0.3 ms in all | 12 ms in all |
| A subscription to 4,095 rooms, 28 kB, which is four times the longest that a server sends | 0.75 s in all, 5 ms a frame | 31 s in all, 4 ms a frame |

**Bound.** An item of over 2^20 bits ends the session, so a frame costs at most one pass over 131 kB, or about 50 ms at that speed. That is less than a frame's airtime on a radio. Only a station with the key can send such items, and it could jam the net anyway.

**Rejected.** Decoding again only after the item has grown by a share. Nothing marks an item's end, so the last item of a stream would wait for the next.
