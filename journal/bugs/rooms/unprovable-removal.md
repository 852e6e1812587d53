# A destroyed appointment voided a removal and withheld messages

**Found by** the room fuzzer, and reproduced by a model on real processes.

**How it showed.** In a signed room, lost disks destroyed an administrator's appointment. That administrator's removal succeeded and had no effect. The removed user's server withheld that origin's later messages from all of its users for good.

**Cause.** A restore carried the appointment over without the signed record that proves it. A receiver waited for that record without a limit.

**Fix.** An invitation or an appointment has a certificate, which its issuer signs. The subject's server stores it with the room, so a restore carries it over, and attaches it to each record that needs authority.
A server that was once removed attaches it to every record. That also ends a second fault: a server whose invitation survived only in its restored database listed the room, and no other server accepted it.

An origin that 3ade0ca has invited or appointed has no certificate. If the authority for its removal of a local user does not arrive within 30 minutes, the server lets that user leave in its own name, and shows the messages to the others.

**Failed attempts.** At first a carried-over appointment gave no power until its record returned. That took power from administrators whose record was only late, and did nothing for a camp that was once removed.
Requiring a proof for each administrator left one without power whom a colleague had appointed, as a retest found. Authority belongs to the server.
With two certificates, a removal from an open room was so long that its origin's next urgent text overtook it, and the removed user got that preview. Another retest found this. The certificates of such a removal now follow it in a record of their own.

**Cost.** About 90 bytes in each invitation and appointment of a signed room. As many for each of up to four certificates in each administrative change and each whole state of a server that did not create the room.
A former member with modified software that was not removed can make a user leave.

**What remains.** An origin without a certificate that is known only as removed sends the same bytes as a removed server with modified software, so its removals have no effect. Its withheld messages appear as a gap after 6 hours.

**Tests.** `directory/tests/certificates.rs`, and `removal_whose_authority_never_arrives_becomes_a_leave` in `directory/tests/recovery.rs`.
`known_issue_removal_is_void_if_its_administrators_appointment_by_an_earlier_release_is_destroyed` there shows a removal without a certificate.
