# A second copy on a net was not renewed

**Found by** the model that fixed the first bugs of nets, in the simulator.

**How it showed.** A gateway's link was cut, and a station outside the room stored the second copy of its message. That station was wiped, the gateway went on reporting nothing unsent,
and the loss of its own disk destroyed the message.

**Cause.** An acknowledgement on a net ended the wait for a message without a record of who had sent it, and nothing on a net could make another copy.

**Fix.** The acknowledging station enters the same durable record as a neighbour on a link, so its disk loss, retirement or silence returns the message to `unsent_count`. While no link answers,
`broadcast/second_copies.rs` sends such messages again. A station that was rolled back without noticing is found by a probe in each new session. Sending all copies again in each session was
rejected without a trial: a room of one server would repeat its whole history at each restart.

**Cost.** One transmission of each such message for each holder that is gone, and 10 bytes a session. A station of 3ade0ca ignores the probe, so only its announced disk losses count.

**Test.** `nets/second_copies.rs` of the simulator's tests.
