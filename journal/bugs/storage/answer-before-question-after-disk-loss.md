# An answer sorted before its question after a disk loss

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A camp lost its disk while only a cut-off camp had its last messages. It asked a question, and a third camp answered. The cut-off camp later had the answer first.

**Cause.** The question's clock was below those of the lost messages. The camp that had them raised the question above them, but not the answer, whose clock came from the question's.

**Fix.** Once a server knows that it has lost messages, its next message in each room advances the clock by 65,536. It does so again when its earlier logs are complete.
That alone failed for a question from before a neighbour had revealed the loss, or from a later start. So the table `loss_ranks` keeps the rank from which a room's clock has to jump.
The origin fills it for all its rooms when it shows its notice of the loss. Any other server fills it for a room in which it has raised a message, or in which one precedes that notice in its log,
and so makes the jump with its answer. A model that retested this answered while the notice was behind a backlog. So a message that is marked `recovered`, or whose log continues none and yet names an earlier one, counts too.

**Failed attempt.** Counting any header that names a log and continues none. A new camp's header names its empty first log, so clocks jumped without a loss, and the original script failed again.
Reading only the header, which is empty after a minute's cut: a later record overtakes the backlog and puts the question in order, and the test failed under load.

**Limits.** The answer can still sort first if the lost messages are over 65,536 ahead of all that its server has, or if that server runs an older release. So it can if none of those signs has arrived: the origin
runs on an old image or has not yet named its lost log, and the answering server has none of its older messages in that room. Nothing then tells the question from one after an ordinary restart or a first start, and a jump after each of those would use up the clock.
`known_issue_answer_precedes_a_question_if_its_server_has_no_sign_of_the_disk_loss` shows that.

**Rejected.** Raising the answer too. Clocks cannot tell it from the messages that the lost ones had answered. Raising only explicit replies would put their senders' later messages after
the plain answers to those. A jump in every room at each notice: servers get it at different times, so each would add its own.

**Cost.** About 4 bytes for the jump on each link, and for each message that crosses it. A room's clock allows about 1,000 jumps, and then stops jumping.

**Tests.** `answer_follows_the_question_of_an_origin_whose_lost_messages_neither_server_has`, `answer_follows_a_question_from_before_the_disk_loss_was_revealed`,
`answer_follows_a_question_whose_notice_of_the_disk_loss_is_behind_a_backlog` and
`answer_follows_a_question_from_a_later_start_than_the_one_that_revealed_the_disk_loss` in the daemon's `history.rs`.
