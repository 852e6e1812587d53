# Bugs: second-copies

- [A camp that is cut off cannot count the messages whose holder is gone](cut-off-camp-cannot-check-copies.md)
- [A destroyed message was marked as forwarded](destroyed-message-marked-forwarded.md)
- [A neighbour with a shorter retention fetched its expired copies after each reconnection](expired-copies-sent-again.md)
- [A forwarded message was shown nowhere once its origin was gone](forwarded-without-header.md)
- [A message was reported as forwarded before the creation of its room had left](forwarded-without-room-record.md)
- [A gateway with a cut link kept the only copy of its messages](gateway-keeps-only-copy.md)
- [Camps that had joined after a message ended its renewal](later-members-end-renewal.md)
- [After 512 starts an origin forgot who held a message](many-starts-end-renewal.md)
- [An origin made no new copy of a message that it took to be delivered](origin-guesses-delivery.md)
- [A holder's restore from before its disk loss went unnoticed](probe-misses-older-backup.md)
- [A record that a repair had lost stayed a gap](probe-of-lost-record-is-declined.md)
- [A copy that a parent had requested was not renewed after that parent's death](requested-copy-not-renewed.md)
- [An origin's rollback made it forget that its holder had lost its disk](rollback-forgets-lost-holder.md)
- [A forwarded message silently returned to one copy](second-copy-not-renewed.md)
- [A second copy on a net was not renewed](second-copy-on-net-not-renewed.md)
- [A rollback that no message revealed made an origin forget that its holder had lost its disk](silent-rollback-forgets-lost-holder.md)
- [Camps of 3ade0ca that follow only urgent messages end a renewal](unannounced-urgent-only-members.md)
- [A camp counted a delivered message as unsent for good](unsent-count-after-child-left.md)
- [The unsent count never cleared if the holder was reachable only over a net](unsent-count-with-holder-on-net.md)
- [`unsent_count` fell to 0 when a camp's only neighbour was retired](unsent-count-without-links.md)
- [An upgraded origin relied on camps that had announced a switch to urgent messages](upgrade-ignores-urgent-only-records.md)
