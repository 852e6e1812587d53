# Iridium SBD

[The protocol page](../docs/protocol/mailbox.md) has the rules, and [performance.md](../docs/performance.md#iridium-sbd) the figures. Figures here are from the simulator.

## The problem

Run as an ordinary link through a shim, 6 texts cost 26 billed messages, and 10 idle minutes 16. Nearly every part of the core sends
something small on a timer.

## One gate instead of a switch in every part

Each kind of content gets a deadline, and one function decides when a frame leaves. A new record kind is `Prompt` by default, so it works
and shows up in the bill; `traffic_and_restarts_of_other_camps_are_not_billed` then fails. The frames and the session are unchanged, so the wire version is too.

| Finding | Change |
|---|---|
| Every restart in the federation named a new log, and the camp answered each name | Names wait until the log has a message for the camp |
| The first message of an unnamed log then took a round trip, and one more for each predecessor | The room peers' logs are named in frames that are sent anyway, with their whole chain |
| One filtered range per 48 stored messages filled dozens of frames before a text from a busy server | One range for the whole run |
| With one budget for both directions, one end's paced requests starved the other end's answers | Answers and prompt records are not paced |
| The gateway can hand over a message in a transfer that the modem reports as failed. A lost first frame then stalled the session until the check-in | An unacknowledged start is retried after 15 minutes. The adapter reports an interruption if a ring alert yields a failure and then no message |
| As the only third server, the camp was sent the second copies of other rooms: 98 transfers in 12 hours (real processes) | Such messages stay unsent instead |
| A fetching transfer could carry the pending acknowledgement | Rejected: it saves about 8 items a day if such a transfer is billed as a check, and costs about 28 if not |

## Restarts and the reserve

Four restarts took the whole reserve of a spent budget of 10 kB, since handshakes and their records are exempt from pacing. The invariant is now that **the bytes of one session start and one urgent
frame are spent only for an urgent message.** The restarted end cannot tell what an undecryptable frame carries, so the other end withholds all but urgent frames too.

| Option | Verdict |
|---|---|
| Keep the session across a restart | Not built. The engine's subscriptions are not stored, and they are most of the cost |
| A cheap notice of the restart, whose answer is deferred | Not built. A crash loop would still spend 100 bytes a start |
| Reserve 800 bytes a start, below 88% | 7 of 30 runs failed: with three servers and a backlog, a start costs up to 1,100 |
| **Reserve 1,100, and let urgent messages go on to 90%** | Built |

After 12 restarts of the camp, the hub or both, an urgent message from each of three servers arrived in 27 of 27 runs on seeds 501 to 503, after 179 to 361 s. Before, it arrived in 0 of 27 (seeds 1 to 3).
The price is paid only by budgets under 20 kB: normal messages stop at 65% of the smallest one instead of 76%.
After a single restart on a spent budget, an urgent message waits for the session: about 200 s instead of 10 to 45.

## What is billed

RockBLOCK bills a mailbox check as one credit. Whether a transfer that fetches a message is also billed as a check depends on the provider, and
could not be confirmed. The budget and the figures assume that it is. Without that, the figures' messages alone are nearly the whole bill.

## Sources

Commands, limits and the status codes of `+SBDIX`, `+SBDWB`, `+SBDRB`, `+SBDD` and `+SBDMTA` are from Iridium's ISU AT Command Reference and the
9601 and 9523 guides. The two ring alerts, 20 s apart, are from the RockBLOCK documentation. The body of the DirectIP Developers Guide was not
available: its elements and status codes are from Iridium's CloudConnect document and from open implementations, which agree. The `directip` crate is not
used, since the four elements that are needed take 120 lines.

## Limits

- If all 50 texts are urgent and go to the camp, the day costs 66 messages and 50 checks.
- In the `week` preset of 30 servers, with a fault every 10 minutes, an idle day cost about 170 frames: searches for holders, notices of lost disks and
  changes of root. Ranks have been withheld since; the rest is open.
- A transfer has the modem's buffer for one message, so catching up moves about 270 bytes in 20 s, all billed. Use a bundle after a long absence.
- A restart costs 700 to 1,100 billed bytes. A hub whose last start is reserved gets no urgent message of a room that it lacks itself, and does not dial for a room that the camp joined at run time.
- A frame that is lost without a report, later in a session, is noticed after 75 minutes if it has a message, and otherwise with the next frame.
