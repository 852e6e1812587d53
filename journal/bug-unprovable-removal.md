# A destroyed appointment voided a removal and withheld messages

**Found by** the room fuzzer, and reproduced by a model on real processes.

**How it showed.** In a signed room, lost disks destroyed an administrator's appointment. That administrator's removal succeeded and had no effect. The removed user's server withheld that origin's later messages from all of its users for good.

**Cause.** A restore carried the appointment over without the signed record that proves it. A receiver waited for that record without a limit.

**Fix.** An appointment that a restore carries over gives no power until its record returns or it is repeated. If the authority for the removal of a local user does not arrive within 30 minutes, the server lets that user leave in its own name, and shows the messages to the others.

**Failed attempts.** Requiring a proof for each administrator left one without power whom a colleague had appointed, as a retest found. Authority belongs to the server.

**Cost.** After a restore, such an administrator waits for the record. A former member with modified software that was not removed can make a user leave. An origin that is known only as removed gets no such effect, so its messages are still withheld if its later invitation is destroyed.

**Tests.** `carried_over_appointment_gives_no_power_until_its_record_returns` and `removal_whose_authority_never_arrives_becomes_a_leave` in `directory/tests/recovery.rs`. The room fuzzer now excuses only an origin that is known as removed.
