# Photos and files on request

Staff pasted base64 into rooms, which costs 29% more than the file and goes to every camp of the room. A usable photo is 3 kB, or 120 messages.
[The manual](../docs/manual/files.md) describes the result, and [the protocol](../docs/protocol/files.md) its records.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where a file is | In its origin's log, where it would hold that origin's later messages. A log for each file, which every server would have to name | Outside the logs, with a request of its own |
| The message | A kind apart from text, which would need its own withdrawal, history, signature, search and alerts | A text kind with 121 bits before its caption. All of those then work unchanged |
| Codec | AVIF by ravif, which an earlier study found 2% smaller at 320 pixels. Its encoder is a large build, and the crate `image` decodes it only with a system library | WebP. `image` reads uploads in Rust, and the bundled libwebp, built by the C compiler that SQLite needs, sees only pixels |
| Where a photo is shrunk | In the browser, which would leave the API and the command line without it, and trust each client to remove the location | In the server, by the content's signature and not its name |
| Finding a holder | Announcing or flooding who has what, which grows with the federation | The path toward the origin, and one hop of probes beside it |
| A chunk on a link | A control record, whose resend would go ahead of text and block later records. A part of a frame with text, which would delay that text | A frame of its own, resent when it is reported lost |
| Naming a chunk's file | A handle for each session, which stations that only overhear would lack | 24 bits of the hash |
| Bad chunks | A hash for each chunk, which adds 8 bytes to 80. Links already authenticate frames, and the database has checksums, so only a faulty server sends one | One hash. A mismatch costs the whole file again |
| A private room's key | The room's key, which an invitee's history and a change of keys would complicate | 128 bits in the encrypted message, which its tombstone erases |
| Stations that overhear a file | Dropping it, so that the next reader costs the net again | They cache it. It is the one case in which a camp stores a file that it neither requested nor relayed |
| The expected wait | Asking the path, which takes a round trip for each message on a screen | The slower of the reader's first hop and 6 bits of the origin's rate. A slow link in the middle is missed until chunks arrive |

## Text beside a file

Ranking chunks last was not enough. The table has the rise of the text's p99 in the simulator, with 1,000 messages in both directions and a transfer that never pauses,
as the mean of seeds 501 to 503, and the file's rate.

| Step | 100 bps, frame of 8 s | The same with 5% loss | 1,200 bps with 5% loss, 1.6 s | Half duplex at 300 bps, 7 s |
|---|---|---|---|---|
| Chunks only when nothing waits | 6.8 s, 72 bps | 13.0 s, 67 bps | 2.6 s, 989 bps | 36.1 s, 191 bps |
| On lossy links, none while a message may need recovery. Half duplex pauses half of the time | The same | 9.4 s, 48 bps | 1.9 s, 766 bps | 8.7 s, 81 bps |
| Chunks of 70% of a frame on lossy links | The same | 6.8 s, 43 bps | 1.6 s, 716 bps | 3.7 s, 72 bps |
| That wait ends four frames after the last chunk | The same | 5.8 s, 44 bps | 1.5 s, 765 bps | 7.2 s, 74 bps |

My first guess was that a message waits for one chunk at most. A lost message waited for two: the chunk took the place of the short parity frame or probe that exposes
the loss, and the resend then waited for another. On a half-duplex link the peer's probe, the report and the resend each waited for one.

The second step starved files, which one link with a message every 20 s did not show. Among 100 camps at `peak`, a busy link always has a message that may need recovery.
The median photo took 1,531 and 1,512 s on seeds 501 and 502, which is the rest of the traffic. The last step brought that to 391 and 592 s.
I looked at the reported seeds while choosing these steps; seeds 1 to 3 give 5.3 s on 100 bps with loss. [performance.md](../docs/performance.md#files) has the other figures.

## Large photos

Real processes, a release build on a loaded host, with generated noisy JPEGs that compress worse than real photos. The memory is the rise of a fresh server's peak. The command line adds nothing measurable.

| JPEG | CPU, small and large | Memory, small and large | Decoding alone with `jpeg-decoder`, scaled to 640 pixels or more |
|---|---|---|---|
| 12 megapixels, 3 MB | 0.14 and 0.73 s | 40 and 73 MB | 0.08 s, 8 MB |
| 50 megapixels, 12 MB | 0.48 and 1.2 s | 169 and 190 MB | 0.22 s, 18 MB |
| The same, progressive | 1.1 and 1.6 s | 318 and 319 MB | 0.94 s, 160 MB |

The time is under 1% of the photo's airtime at 100 bps. The memory is the gap: the decoder holds all pixels. `jpeg-decoder` scales while it decodes, but is in maintenance mode and uploads are untrusted input, so I measured it only in a
scratch program and kept `zune-jpeg`. One photo is decoded at a time.

## Independent testing

- The status said that closing a camp loses nothing while it had the only copy of a file. Counting only the files without one reachable holder was not enough: closing the camp
  and destroying that holder lost the file. A file now needs two holders, like a message, each with its own time for the comparison with its disk losses. Fetches over a net are not counted, since the
  demand ends when the last chunk is queued. The cost: a camp with one link, or only a net, counts its files until they expire. Exempting a room's only other camp would break the promise, as it did for messages.
  Open: the origin cannot tell a reader from a relay, whose cache may evict the file. Both limits need a record that reports kept copies to the origin.
- Four stalled uploads held all permits. Small files need none now, and a body may stall for 15 s.
- Search missed a file's name unless it stood in for the caption, and a Matrix edit of a caption dropped the notice of its file. Both now take the name from the file's own message.
- A retry after a disk loss is saved again, unlike a text. That is deliberate: refusing it as a duplicate would leave a message whose file is gone.

## Open

- A file has no second copy until somebody fetches it. Bundles do not carry files.
- The bound on text is for each hop. A message that shares several thin links with a file can wait for a frame at each.
- With 100 requests on `radio`, one seed of three raised the text's p99 from 277 to 373 s, and on `nets` two raised it by 14 and 20 s. I have not traced either.
  A chunk has since stopped counting toward a net's demand while text waits; see [net-tails.md](net-tails.md#photos-beside-text).
- Thousands of files crossed two links of 10 Mbit/s at 1 Mbit/s. The host was oversubscribed and the client waited for each file in turn, so the limit is unknown.
- A net carries one chunk a cycle, about 95 bps of 1,200, even when it is idle. More would lengthen the cycle of a message that arrives meanwhile.
- A holder two hops from the path is not found.
- A relay that cannot read a private withdrawal keeps the ciphertext until it expires, as it does the message with the key.
- No real phone has been tried, and no native speaker has read the translations.
