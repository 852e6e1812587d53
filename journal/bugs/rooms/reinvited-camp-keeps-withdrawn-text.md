# A camp that a restored server invited again kept a withdrawn text

**Found by** the fuzzer, on `--rooms` seed 200020495.

**How it showed.** A camp was removed from a private room, and a message that it had shown was then withdrawn. The withdrawal's origin was
restored from an earlier backup, and invited the camp again before it had noticed the rollback. The camp went on showing the text.

**Cause.** An origin serves an invitee once, from the messages that it has then. An inviter forwards what it shows later, but only that of other origins. An own message that
came back after the invitation was thus sent by nobody.

**Fix.** A server treats an own message that it shows late like any other: it forwards it to its invitees. A correction or withdrawal also goes to every server that has returned and may have
its target, whoever has invited that server. An own invitation that returns after the recovery has ended restores its frontier too, so that this gives no invitee more history.

**Failed attempt.** The first version covered only a message that fills a gap. The seed still failed, since there the withdrawal returns during a recovery, in which nothing is forwarded. It is now forwarded afterwards.

**Cost.** None without a disk loss.

**Test.** `returning_server_gets_withdrawal_that_its_origin_recovers_after_the_invitation` in `directory/tests/recovery.rs`.
