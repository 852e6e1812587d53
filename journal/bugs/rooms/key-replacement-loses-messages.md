# The documented key replacement lost a direct message and an acknowledgement

**Found by** models that tested the operator's procedures and rooms independently.

**How it showed.** A cut-off camp wrote to a camp that replaced its key meanwhile and deleted the old one. The message was never
shown, and an acknowledgement in a signed room was never listed.

**Cause.** Both need the recipient's private key as the sender knew it.

**Fix.** A server stores its `previous_key_file` in its database, and a restore carries it over. Links and nets do not use that
copy. A disk loss without a backup still loses it.

**Failed attempts.** The first version stored the key as it is, so every backup held a private key that still signs history and decrypts
recorded messages. It is now encrypted with the key that replaced it (`directory/replaced_keys.rs`).

**Test.** `message_for_a_replaced_key_is_read_after_that_key_file_is_deleted` in `thicket-server/tests/daemon/roster_changes.rs`.
