# The accounts of an early image count as new after its rollback

**Status.** Open.

**Found by** the model that fixed the rollback of early images, from reading.

**How it shows.** An account counts as new until its server has caught up after it was added. If an image from before that is started later, the account's roles in open rooms, and invitations that it had not answered, wait for `thicket user restore-rooms`. Nothing is lost, and nobody gains access.

**Why no fix is possible in general.** The server cannot tell these histories apart:

1. `amina` is added and an image is taken. The server runs, she becomes an administrator, and the image is put back.
2. An image is taken. The server runs, and an `amina` is added and becomes an administrator. The image is put back, and the operator adds another `amina` before starting it.

Both databases have the same rows. The neighbours return the same records, since a role has only a name and accounts never cross the links. The first account should have the role and the second must not.

An account that the server had already seen before the image could be told apart. But such an image may be of a replacement disk, whose account must not get the roles of the disk before it either. That case was not attempted.

**Test.** `known_issue_account_in_image_from_before_its_first_catch_up_counts_as_new` in the server's `tests/recovery/access.rs`.
