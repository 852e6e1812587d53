# A reaction acknowledged a correction that its sender had not seen

**Found by** a model that put nginx, with its default headers, in front of a server. The queued reaction was a known issue.

**How it showed.** A client lost the sync with "Do not take the north road", or had queued its reaction offline. Its reaction to "Take the north road" was
recorded for the correction.

**Cause.** The server guessed which text a device showed, from sync tokens and from TCP acknowledgements. Two earlier fixes
([1](reaction-before-next-sync.md), [2](reaction-to-skipped-edit.md)) refined that guess. No guess can be right: a reaction that was queued before an edit
and one that was made after it are the same requests.

**Fix.** The invariant is that a reaction counts only if the event that it names has had one text. A reaction to an edited original gets 409. Each new text of an
order is repeated in a notice, to which a person can react. The notice of a text that a withdrawal has restored counts only while that withdrawal is the last revision.

**Removed.** The TCP receipts with their `unsafe` call, the detection of proxies, two caches for each device, a list in the sync token and an index.

**Rejected.**
- Counting the reaction for the original text. Its sender may have seen only the correction.
- Refusing the first reaction and accepting the second. A device can queue two.
- A version number in the reaction's key, offered by a reaction of the server. It looks like somebody's acknowledgement.

**Cost.** A bot must react to the edit's own event. A person cannot acknowledge a corrected message that is neither urgent nor in a restricted room, for which the page
offers no acknowledgement either.

**Tests.** `reaction_to_an_edited_original_acknowledges_nothing_whatever_the_device_has_received` and `reaction_to_a_notice_acknowledges_exactly_its_text` in the daemon's
`corrections.rs` replace the six tests of the guess, and `test_js_sdk_acknowledges_a_corrected_order_through_its_notice` uses a real client.
