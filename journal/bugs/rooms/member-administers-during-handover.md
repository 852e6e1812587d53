# Any member acted as administrator during a handover

**Found by** a model that tested rooms independently on real processes, and by one that reviewed its causes.

**How it showed.** An administrator named a successor and left, or was removed. A third server got the exit before the appointment, and its ordinary members could post, invite and remove.

**Cause.** Removals and key grants carried an exit without the appointment, and a room without administrators belongs to all of its members.

**Fix.** Every partial state with an administrator's exit or demotion also has the remaining administrators.

**Cost.** About 15 bytes for each administrator in such a record.

**Tests.** `member_does_not_administer_while_a_successors_appointment_is_on_its_way` in `directory/tests/grants.rs`.
