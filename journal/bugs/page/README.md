# Bugs: page

- [An open "Who acknowledged?" kept a withdrawn order](dialog-keeps-withdrawn-text.md)
- [A corrected order showed the acknowledgements of its old text](page-acknowledgements-of-old-text.md)
- [A refused acknowledgement said "Your text is kept"](page-busy-acknowledgement.md)
- [The page could not withdraw a correction whose original its camp lacked](page-cannot-withdraw-lone-correction.md)
- [A send vanished under the key of a cleared draft](page-cleared-draft-key.md)
- [The page stayed stale for 42 s after a phone's sleep](page-dead-connection.md)
- [The page discarded a refused retry as if it were sent](page-discards-refused-retry.md)
- [A failed tap on Unread stopped loading on scroll](page-failed-unread-tap.md)
- [The page refused a login as "ΝΙΚΟΣ"](page-final-sigma.md)
- [On a full disk the page opened no room](page-full-disk.md)
- [A late page of history showed a corrected text as current](page-late-history-page.md)
- [A late room list removed the red bar](page-late-room-list.md)
- [Beyond 20 corrections, early rows quoted the wrong text](page-many-corrections.md)
- [Mark all read cleared an urgent message without asking](page-mark-all-read-unasked.md)
- [An urgent message without visible text was never marked as read](page-never-reads-blank-text.md)
- [The sender's camp was never listed as not having acknowledged](page-own-camp-acknowledgement.md)
- [The user picker submitted a part of a name](page-partial-user-name.md)
- [Acknowledging a preview showed nothing](page-preview-acknowledgement.md)
- [A quotation in the other text direction showed its end](page-quotation-direction.md)
- [A reply seemed to confirm a number that its author never saw](page-reply-quotes-correction.md)
- [A retry sent the text from before an edit](page-retry-sends-old-text.md)
- [A row moved between press and release](page-row-moves-under-finger.md)
- [Open search results kept a withdrawn text](page-search-keeps-withdrawn-text.md)
- [Send left a small screen](page-send-off-screen.md)
- [The page made no sound for an urgent message in a new room](page-silent-for-new-room.md)
- [The open room stopped updating without a warning](page-stops-updating.md)
- [A tall message was marked as read from its tail](page-tall-message-read.md)
- [The page did not say where messages were missing](page-unmarked-missing-history.md)
- [Ticking Urgent before a retry sent the message twice](page-urgent-retry-duplicate.md)
- [A long room name pushed Download off the screen](page-wide-search-dialog.md)
- [Withdrawing a correction erased the original unannounced](page-withdrawal-of-correction.md)
- [A withdrawn correction stayed the current text](page-withdrawn-correction.md)
- [Sixteen faults of the page after 0.3.0](page-third-review.md)
