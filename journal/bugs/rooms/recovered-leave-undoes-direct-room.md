# A leave from a lost disk closed a direct room in which its user had written since

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** A server went back to an old image. Its user opened a direct room and wrote in it. The leave that the image lacked returned, and took the user out, with the accepted text.

**Cause.** A join cancels only the leaves that it knows. That is promised: a leave that returns overrides a join that was made without knowledge of it.

**Fix.** A text is no join. A leave names the logs in which its server had written in the room. When the leave returns, the server cancels it if that user's last text on this disk is in another log.
Each start has new logs, so no clock is involved, and a restart changes nothing.

**Failed attempts.** At first any opening since the present start cancelled the leave. That broke the promise, and still failed after another restart.
Looking for the text in the room's history failed on real processes, since a server that is catching up holds its own messages.
The next version named only the last minute with a text, and its logs. The leave then won if the clock had stepped back across the disk loss.

**Cost.** In each leave of a direct room, 2 bytes for each log with a text there. Above 1,000 logs it names none, and wins. So it does if a later log shares its 16-bit tag with one of them.

**What remains.** A join of an invite-only room, and an opening without a text, are acknowledged and then overridden. Both promises could hold only if the server refused them. But a start from an old image and
a restart are the same bytes until a neighbour answers, so it would have to refuse every join and every new direct room after each restart during a cut, for as long as the cut lasts. The user sees the room
disappear and a notice of the disk loss. A direct room can be opened again, and an invite-only room needs the new invitation that it would have needed anyway.

**Failed attempt for what remains.** A server kept each join of its present disk, and cancelled that user's returning leave of an invite-only room. The join then stands, but the confirmed leave is undone without
a new invitation, as the fuzzer reported on `--rooms` seeds 45, 280, 416 and 535. That is what the promise above rules out, so the attempt was dropped.

**Tests.** `recovered_leave_of_direct_room_overrides_an_opening_and_earlier_texts_but_no_later_text` in `directory/tests/recovery.rs`, and `known_issue_recovered_leave_undoes_later_join_of_invite_only_room` for what remains.
