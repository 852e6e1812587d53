# The accounts of an early image counted as new after its rollback

**Status.** Fixed for an account with which the server had started, on its first disk, also if that was upgraded. Otherwise open.

**Found by** the model that fixed the rollback of early images, from reading.

**How it showed.** An account counts as new until its server has caught up after it was added. If an image from before that was started later, the account's roles in open rooms, and invitations that it had not answered, waited for `thicket user restore-rooms`. Nothing was lost, and nobody gained access.

**Cause.** A role has only a name, and the server could not tell the image's account from one that replaces an account of the lost state.

**Fix.** Every start has its own log. The server records which new accounts it has at the beginning of each, and which own logs the neighbours reveal. Once it has caught up, it gives an account the roles and
invitations of its name if every revealed log extends or follows a log that began with the account. No lost state can then have had another account with that name.

An upgraded database counts as a first disk unless it was recovering at the upgrade. No earlier release left a role waiting for the operator, so without the rollback the account would have had every role of its name.

**Failed attempts.** The first version also counted an account that was added while the log was being written. A model that retested it took two images of one run, of which only the second had `amina`.
It started the first and added another `amina`, whose role then went to the second image's account. Adding an account leaves no trace in the log, so the two futures look the same.

**Why no fix is possible for an account that was added after the last start.** A later start counts only if its log is the disk's first or has a record, since no header names another one. The server cannot tell these histories apart:

1. `amina` is added and an image is taken. The server runs, she becomes an administrator, and the image is put back.
2. An image is taken. The server runs, and an `amina` is added and becomes an administrator. The image is put back, and the operator adds another `amina` before starting it.

Both databases have the same rows. The neighbours return the same records, since accounts never cross the links. The first account should have the role and the second must not.

**Why no complete fix is possible after an earlier loss.** A second disk has the account `amina`, and its image is taken before it has caught up. When that image is put back, it cannot tell these histories apart:

1. The first disk had another `amina`, whom a user of `hq` made an administrator.
2. The first disk had none. The second disk caught up while `hq` was cut off, and `hq` then made `amina` an administrator before it had heard of the loss.

`hq` returns the same record, which names only logs of the first disk. So after a replacement, a restore, a repair or a rollback, all roles still wait for the operator. That includes those whose records
do name a log of the second disk, for which no fix was tried.

**Cost.** One row for each start with a new account, and a few for each lost log.

**Tests.** The daemon's `early_images.rs`, with two `known_issue_account_in_image_` tests, and `account_in_an_early_image_of_an_upgraded_server_keeps_its_role` in `upgrade.rs`.
