# A camp counted a delivered message as unsent for good

**Found by** the fuzzer, on `--nets` seed 300500383.

**How it showed.** After a neighbour's restore, the parent of a net reported unsent messages for ever, although all their
recipients had them.

**Cause.** A parent notes each own message that it writes to its stream, until a child acknowledges it. If all children that were
sent the message left first, and a later one kept the stream alive, nobody could acknowledge it. Once its holder had lost its
disk, it counted as a message that a neighbour waits for.

**Fix.** When a child leaves, the parent forgets the messages from before the entry of all remaining children. A child that needs
one requests it.

**Test.** `own_message_awaits_acknowledgement_only_while_child_remains_that_was_sent_it`.
