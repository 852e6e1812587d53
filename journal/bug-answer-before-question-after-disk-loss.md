# An answer sorted before its question after a disk loss

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A camp lost its disk while only a cut-off camp had its last messages. It asked a question, and a third camp answered. The cut-off camp later had the answer first.

**Cause.** The question's clock was below those of the lost messages. The camp that had them raised the question above them, but not the answer, whose clock came from the question's.

**Fix.** Once a server knows that it has lost messages, its next message in each room advances the clock by 65,536. It does so again when its earlier logs are complete.
The fault remains for a message that is written before a neighbour has revealed the loss, or after a later restart, or if the lost messages are further ahead than that.

**Rejected.** Raising the answer too. Clocks cannot tell it from the messages that the lost ones had answered. Raising only explicit replies would put their senders' later messages after
the plain answers to those.

**Cost.** About 4 bytes for the jump on each link, and for each message that crosses it. A room's clock allows about 1,000 jumps, and then stops jumping.

**Tests.** `answer_follows_the_question_of_an_origin_whose_lost_messages_neither_server_has` in the daemon's `history.rs`.
