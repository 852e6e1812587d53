# An account never got the invitations from before it was added

**Found by** a model that reproduced the known limits on real processes, and one that tested upgrades.

**How it showed.** At a camp with a service token, the sender saw `joined` for an account that could not read the room. An invitation from a server on 0.1.0 was reported as `unknown` for an account that was added after the upgrade.

**Cause.** Both bound the membership to the shared account ID, and adding an account made the server review nothing.

**Fix.** Adding an account queues a review of its rooms, so the sender sees `unknown` and can invite again. A server binds a new invitation of wire version 6 to the present account.

**Cost.** None.

**Tests.** `account_added_at_camp_with_service_token_can_be_invited_again` in the daemon's `room_accounts.rs`, and `invitation_of_wire_version_6_goes_to_the_present_account` in `directory/tests/recovery.rs`.
