# A Matrix retry after a disk loss was saved twice

**Found by** a model that tested the clients independently.

**How it showed.** A bot logged in again with its device ID, and repeated a transaction whose message had come back. Every camp showed it twice.

**Cause.** Matrix sends were never compared with such messages, on the assumption that no device outlasts a disk loss. A login can name any device, and a service token has none.

**Fix.** A service token's sends, and those of a device that a login has named although the server did not have it, are treated like keyed sends without `Idempotency-Mode`.

**Rejected.** Treating all Matrix sends so. After a disk loss, every user would wait for minutes, and then get a refusal for each common word that they had once sent.

**Cost.** Those clients can get 503 and 409 after a disk loss. The server remembers such devices only until it restarts, so a first retry after that is saved.

**Test.** `matrix_retry_after_a_disk_loss_is_refused_if_its_login_has_named_the_device` in the daemon's `idempotency_keys.rs`.
`known_issue_matrix_retry_after_a_disk_loss_and_a_further_restart_duplicates_its_message` shows the rest.
