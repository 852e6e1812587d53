# An answer to a preview sorted before its question

**Found by** a model that tested the client interfaces independently, and one that checked a record of clients under load.

**How it showed.** In a private or created room, a reply to a previewed question was at index 1 and the question at index 32, on both servers.

**Cause.** The ranks of held messages were kept only in memory, and not for messages that name recipients. A preview's row had the room's last rank.

**Fix.** A preview's row has at least its message's rank, so everything written afterwards sorts after it, also across a restart. A message with a
target also sorts after that target, previewed or not.

**Cost.** None.

**Tests.** `answer_to_a_preview_sorts_after_its_question` in the daemon's `previewed_messages.rs`.
