# matrix-js-sdk showed a wrong text after the last correction was withdrawn

**Found by** a third model that tested the clients independently.

**How it showed.** The client went back to "Give 50 mg" instead of "Give 5 mg". One that had started while the correction was held kept the withdrawn text.

**Cause.** The server sent only redactions. The client ignores every edit that is older than the one bundled with the original, and a bundled edit cannot be redacted.

**Fix.** While the last correction is withdrawn, each withdrawal of a correction is followed by a new edit with the current text. Its time lies between those of the withdrawn
edit and the next. A later withdrawal redacts it.

**Cost.** A message whose corrections are all withdrawn is still marked as edited.

**Tests.** `withdrawal_of_a_bundled_correction_sends_the_current_text_as_the_latest_edit` in the daemon's `corrections.rs`.
