# A removed user read later messages of a signed room

**Found by** a model that tested rooms independently on real processes.

**How it showed.** During a partition, an administrator removed a user and invited another server, which posted. The removed user's inviter passed on that message and its key.

**Cause.** The inviter could not verify the removal in the new member's grant yet, but kept the key and passed it on.

**Fix.** A key from a grant with an unverified exit has a reserved epoch until that exit applies, and no grant includes it.

**Cost.** Another invitee waits for that key too.

**Tests.** `inviter_passes_on_no_key_whose_removal_it_cannot_verify_yet` in `directory/tests/grants.rs`.
