# Bugs: clients

- [A corrected order showed the acknowledgements of its earlier text](acknowledgement-of-earlier-text.md)
- [A Matrix alias with a colon selected another room](alias-with-colon.md)
- [An answer to a preview sorted before its question](answer-before-previewed-question.md)
- [The connection limit closed an event stream before idle connections](connection-limit-closes-stream.md)
- [Reading many corrections took quadratic time](corrections-quadratic.md)
- [A message from a cut-off empty disk sorted to the top of its room](cut-off-message-at-top-of-history.md)
- [matrix-js-sdk showed the first text of an order whose last correction had overtaken it](edit-overtakes-original.md)
- [Matrix clients showed an outdated correction after a clock step](edit-time-after-clock-step.md)
- [A correction whose original was absent was invisible in Matrix](edit-without-original.md)
- [Open pages saturated a camp that was catching up](held-listing-starves-server.md)
- [Pages of a room's history omitted a gap](history-pages-omit-gap.md)
- [Filling a limited sync's gap omitted a late message](limited-sync-omits-late-message.md)
- [A Matrix login returned the wrong user ID](login-user-id.md)
- [One client's repeated long sends blocked every request](long-sends-block-requests.md)
- [One user's long texts delayed urgent events at another camp](long-texts-delay-other-rooms.md)
- [An urgent message waits for the decoding of long texts in its room](long-texts-delay-urgent-message.md)
- [Matrix restrictions got 200 and did nothing](matrix-restriction-ignored.md)
- [A Matrix retry after a disk loss was saved twice](matrix-retry-after-disk-loss.md)
- [A colleague's held message counted as previewed for everybody](normal-preview-counts-for-others.md)
- [An urgent message notified twice after a later preview was omitted](omitted-preview-notifies-twice.md)
- [An urgent message never notified a Matrix client that missed its preview](omitted-preview-silences-message.md)
- [One panic in a password check refused all later logins](password-thread-dies.md)
- [A receipt for a preview marked the later backlog as read](preview-receipt-marks-backlog.md)
- [A reaction before the next sync acknowledged the text before an edit](reaction-before-next-sync.md)
- [A reaction acknowledged an edit that a sync had skipped](reaction-to-skipped-edit.md)
- [After a rejoin or a restore, a Matrix client lost late messages](rejoined-client-drops-late-messages.md)
- [A Matrix client went back to an earlier correction](released-edit-replaces-later-one.md)
- [A receipt for a repeated edit marked later messages as read](repeated-edit-receipt-marks-backlog.md)
- [A repeated redaction made matrix-js-sdk discard a backlog](repeated-redaction-drops-backlog.md)
- [After a disk loss, the retry of a correction brought back an outdated text](retried-correction-restores-old-text.md)
- ["@room: evacuate" was not urgent](room-prefix-not-urgent.md)
- [Search missed most digit scripts, letters with a stroke, and quotation marks](search-folding.md)
- [Search and export omitted previews and missing history without saying so](search-omits-previews.md)
- [After two withdrawals of one correction, a Matrix client kept an outdated text](second-withdrawal-keeps-its-edit.md)
- [A bridge's text for a private room went to an open room of that name](service-token-posts-to-open-namesake.md)
- [The event stream never sent the messages of closed private rooms](stream-skips-closed-rooms.md)
- [A sync without a limit skipped the start of a new direct room](sync-skips-start-of-direct-room.md)
- [`thicket tail` ended at a restart behind a proxy, and printed too few lines](tail-behind-proxy.md)
- [`thicket tail ROOM` printed the gaps of servers outside the room](tail-prints-other-gaps.md)
- [A truncated export looked complete behind a proxy](truncated-export-behind-proxy.md)
- [A client without an account could take connections and memory without limit](unlimited-connections.md)
- [`--until 20270110` omitted that day](until-without-hyphens-omits-day.md)
- [Reading one message marked an unseen urgent one as read](urgent-message-marked-read.md)
- [A used key confirmed a send to an unknown room](used-key-confirms-unknown-room.md)
- [An account with a Cherokee name could not log in](user-name-without-stable-form.md)
- [matrix-js-sdk showed a wrong text after the last correction was withdrawn](withdrawn-edit-leaves-wrong-text.md)
- [The key of a withdrawn message swallowed a different message](withdrawn-key-swallows-send.md)
- [A reaction acknowledged a correction that its sender had not seen](reaction-confirms-unseen-correction.md)
- [Element's default request for a private or direct room got 403](element-default-room-refused.md)
- [An order behind a backlog got no preview](order-behind-backlog-lacks-preview.md)
