# Removing a misspelt name reported success

**Found by** a model that tested the web page independently.

**How it showed.** Removing "wen" from an open room listed "wen" as removed, and wendy went on posting.

**Cause.** An open room lists no members, so any name was accepted.

**Fix.** A removal or a new role needs an account, a listed user or a recent author. For an unknown remote name the server asks that camp, and refuses
if the answer lacks it. Without an answer in 15 s it makes the change, since a removal must work during a cut, and marks the removed member as
`unverified`.

**Cost.** A request and a list of users on the links, and up to 15 s, for a user who has never been seen. A disabled remote account that was never
seen cannot be removed.

**Tests.** `removal_and_role_need_an_existing_user_of_an_open_room` in the daemon's `names.rs`.
