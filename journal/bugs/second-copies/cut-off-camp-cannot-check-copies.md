# A camp that is cut off cannot count the messages whose holder is gone

**Found by** the model that wrote the record of second copies, by reading it.

**How it shows.** A camp's only neighbour stores a message and is destroyed before it passes that on. The camp reports that it is cut off, with no unsent message. Closing it loses the message.

**Why no count is right.** The camp sees the same silence if the neighbour has delivered everything and the link is cut. The first history needs a count of 1 and the second of 0. The neighbour's backlog can be
of any age, so the only safe bound is all retained history.

**Failed attempt.** The camp counted all messages of the 30 to 60 minutes before the cut. In `cut_off_origin_counts_only_copies_whose_recipients_were_unreachable` it reported 15 instead of 5, so every cut would show delivered
messages as unsent, and older ones were still not covered.

**Fix.** [Acknowledgements](../../durability.md). The message counts from its send until a second server has acknowledged it. A cut-off camp does count its history after 5 minutes, beside a separate count of what has not left it.

**Test.** `cut_off_origin_counts_message_whose_only_neighbor_is_destroyed`.
