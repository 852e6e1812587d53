# A restart forgot whose the unsent private messages were

**Found by** a model that tested the protocol's core independently.

**How it showed.** A user who was refused after 182 messages at a cut-off camp saved 91 more after a restart.

**Cause.** The backlog took the user from the stored message, and an encrypted one names none.

**Fix.** After a start the server decrypts its unsent private messages, and charges them to their users.

**Cost.** One decryption for each such message at a start.

**Test.** `limit_of_one_user_holds_for_private_messages_after_restart`.
