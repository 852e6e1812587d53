# Bugs: nets

- [A station never got a long message on a lossy net with a small budget](child-leaves-parent-that-saves-budget.md)
- [A disputed ID cut a gateway off from its net](disputed-station-cuts-off-net.md)
- [A wiped coordinator declared a false gap](false-gap-on-net.md)
- [A station three hops from the coordinator got few turns](far-station-gets-few-turns.md)
- [A gateway did not fetch for an absent station](gateway-does-not-fetch-for-station.md)
- [A grant that was due to a retired station kept a net busy](grant-to-retired-station-keeps-net-busy.md)
- [A restarted hidden station was not admitted to a busy net](hidden-station-not-admitted.md)
- [Hidden stations jammed their relay when a load began](hidden-stations-jam-relay.md)
- [An idle net stayed busy after one-way cuts](idle-net-busy-after-one-way-cut.md)
- [A station skipped expired messages without a gap](listening-station-skips-gap.md)
- [Some station of a very lossy net is catching up at each sample](lossy-net-never-settles-at-once.md)
- [A net's catch-up did not send urgent messages first](net-backlog-urgent-not-first.md)
- [A net's budget below one frame was no limit](net-budget-below-one-frame.md)
- [A net's daily budget is spent only at a steady rate](net-budget-is-steady.md)
- [A station with a daily budget never joined its net](net-coordinator-with-daily-budget.md)
- [A net with hidden stations took up to an hour to form](net-forms-slowly.md)
- [A net's handover never completed](net-handover-ignored.md)
- [A net in a minority stayed busy with nothing to send](net-in-minority-stays-busy.md)
- [An incomplete net item is decoded again for each frame](net-item-decoded-repeatedly.md)
- [A net never passed on the gap of an origin that was gone](net-omits-gap-of-closed-camp.md)
- [An overload behind a net's relay caused few refusals](net-relay-overload.md)
- [Two stations collided in every cycle](net-slots-overlap.md)
- [A wiped station showed its new message before its old ones](new-message-before-old-on-net.md)
- [A station was catching up for hours with nothing to receive](open-request-on-net-stays-deferred.md)
- [A station with a small budget never got a message out](parent-drops-child-with-small-budget.md)
- [A relay's restart silenced its hidden station](relay-restart-silences-station.md)
- [A retired station went on reading its net](retired-station-reads-net.md)
- [A retirement stopped a net for up to 30 minutes](retirement-stops-net.md)
- [Rival coordinators destroyed each other's plans for half an hour](rival-coordinators-collide.md)
- [A camp behind a net got no busy reply in a room without the gateway](room-without-gateway-has-no-price-on-net.md)
- [A killed server could not reopen a pseudo-terminal](serial-port-stays-locked.md)
- [One slow camp made every station of an idle net busy](slow-camp-makes-net-busy.md)
- [A TNC that has stalled transmits outdated frames](stalled-tnc-gets-old-frames.md)
- [A station changed its parent every two minutes after a one-way cut](station-alternates-with-deaf-coordinator.md)
