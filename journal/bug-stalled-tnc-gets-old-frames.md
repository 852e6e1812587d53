# A TNC that has stalled transmits outdated frames

**Found by** models that tested nets and clients, on real processes. **Open.**

**How it shows.** A modem on TCP stops reading for 10 minutes and keeps its connection. The adapter stays `ok`. The modem then reads 13 kB at once, and transmits outside its turns for 90 s. Every message arrives.

**Cause.** The frames wait in the receive buffer of the modem's socket. The server offered them at the line rate.

**Why no fix is possible on TCP.** KISS has no acknowledgement, and the modem's kernel acknowledges the bytes whether or not the modem reads them. A stalled modem therefore looks exactly like one that transmits while nobody
answers, and in that case the station has to go on sending. Closing the connection does not remove what has been delivered. The same holds for a serial port without flow control.
Flushing a pseudo-terminal between turns could discard a part of its backlog, and was not tried.

**Test.** `known_issue_stalled_tnc_gets_outdated_frames_at_once`.
