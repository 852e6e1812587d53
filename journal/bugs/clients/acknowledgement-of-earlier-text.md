# A corrected order showed the acknowledgements of its earlier text

**Found by** a model that tested the web page independently.

**How it showed.** "Evacuate SOUTH" had the acknowledgements that were given for "NORTH". In Matrix, a reaction to the new text also acknowledged the
old one.

**Cause.** Clients show a correction in place of its original, with the original's acknowledgements.

**Fix.** Each listed correction has its own acknowledgements. In Matrix an edit redacts the reactions to the earlier text, a late one has another key,
and a reaction acknowledges the current text if [the device has it](reaction-before-next-sync.md). Withdrawing the edit sends those reactions again under new IDs; a model that
retested the fix found that missing.

**Rejected.** Counting an edit as received once a response has it. After a dropped connection, that would confirm a text that nobody saw.

**Cost.** A reaction that a device queued offline and sends after
syncing an edit counts for that edit, since Matrix does not say which text was on screen.

**Tests.** `acknowledgement_belongs_to_the_text_that_its_user_had` and `withdrawal_of_a_correction_restores_the_reactions_until_the_next_correction`
in the daemon's `corrections.rs`.
