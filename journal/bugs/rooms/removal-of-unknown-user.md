# Removing a misspelt name reported success

**Found by** a model that tested the web page independently.

**How it showed.** Removing "wen" from an open room listed "wen" as removed, and wendy went on posting.

**Cause.** An open room lists no members, so any name was accepted.

**Fix.** A removal needs an account, a listed user or a recent author. For an unknown remote name the server asks that camp, and refuses if a complete
answer lacks it. Without an answer in 15 s it makes the change, since a removal must work during a cut. A removed user or a poster who is not known to
exist is listed as `unverified`.

**Rejected.** The first fix refused roles too. A model that retested it showed that a service token's user then could never post in a restricted room,
and that a disabled remote account could not be removed. The answer for a disabled account's name is now incomplete.

**Cost.** A request and a list of users on the links, and up to 15 s, for a user who has never been seen. A user of another camp's service token can
be removed only after writing.

**Tests.** `removal_from_an_open_room_needs_an_existing_user` in the daemon's `names.rs`.
