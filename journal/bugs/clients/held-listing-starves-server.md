# Open pages saturated a camp that was catching up

**Found by** a model that stress-tested the server independently.

**How it showed.** With 40 pages open, urgent sends took up to 25 s on 2 cores.

**Cause.** Each `GET /held` decoded up to 100 messages, on the threads that authentication and sends need, and scanned the held messages on the node's
thread.

**Fix.** No query decodes any more. It notes the texts that it lacks and runs again once they are decoded, which happens once for all requests, on
threads of their own. Concurrent listings share a scan, and scans take at most a fifth of the node's thread. Clients' queries use at most 4 of 7
readers. The slowest such send now takes 0.06 s.

**Cost.** A cache of 2,048 texts, at most 16 MB, and up to 12 more threads.

**Tests.** `text_is_decoded_once_and_a_short_one_does_not_wait_for_a_long_one` in `service/coding.rs` covers the new mechanism. Only the original
script, on real processes, measures the stall.
