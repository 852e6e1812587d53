# A TNC that has stalled transmits outdated frames

**Found by** models that tested nets and clients, on real processes. **Fixed** for a modem on TCP on the same machine, and **open** otherwise.

**How it shows.** A modem on TCP stops reading for 10 minutes and keeps its connection. The adapter stays `ok`. The modem then reads 13 kB at once, and transmits outside its turns for 90 s. Every message arrives.

**Cause.** The frames wait in the receive buffer of the modem's socket. The server offered them at the line rate.

**The fix.** The kernel's table of sockets, `/proc/self/net/tcp`, has the receive queue of a local modem's socket. The adapter reads it after each second or kilobyte,
writes nothing while bytes are unread, and reports a stall after 3 s. Of 50 frames, a stalled modem now gets 6.

**Why no fix is possible for another machine.** KISS has no acknowledgement, and the modem's kernel acknowledges the bytes whether or not the modem reads them. A stalled modem therefore looks exactly like one that transmits while nobody
answers, and in that case the station has to go on sending. Closing the connection does not remove what has been delivered. The same holds for a serial port without flow control.

**Failed attempt on a pseudo-terminal.** A script wrote 60 frames of 220 bytes to one whose other end did not read, on Linux. `TIOCOUTQ` still reported an empty queue, so the server cannot tell a stall, and has no error to show. After `tcflush(TCOFLUSH)` the other end
still read 4,095 bytes: the oldest frames, 28 s of airtime at 1,200 bps, with the last one cut off. A flush at every turn would also cut the frames of a modem that is merely slow. A USB modem that stops reading may show a queue, but none was at hand.

**What the operator sees.** The station's data stays unanswered, so its status says that it is not connected. The adapter shows an error once a write has blocked for 10 s.

**Tests.** `stalled_tnc_is_reported_and_gets_few_outdated_frames`, and `known_issue_stalled_tnc_on_pseudo_terminal_gets_outdated_frames_at_once`.
