# A new coalition key did not sign the replaced keys of servers

**Found by** a model that tested the operator's procedures independently.

**How it showed.** A camp ran `roster trust` during a cut in which another was added and re-keyed. It never showed the signed
message under the first key.

**Cause.** It ignored the old key's updates, and the new key signed only each server's last entry.

**Fix.** Once the coalition's key has been replaced, the update file also has an entry of version 0 for each replaced key. Every
other entry outranks it, and servers of the previous release record its key too when it reaches them over a link. At first their
`roster apply` refused the whole file, as a model that retested the fix showed, so the line now starts like a comment and they
skip it. Former administrators of a signed room are not signed again.

**Test.** `new_coalition_key_signs_the_replaced_keys_of_servers` in `thicket-server/tests/daemon/provisioning.rs`.
