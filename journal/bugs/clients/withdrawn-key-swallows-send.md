# The key of a withdrawn message swallowed a different message

**Found by** a model that tested the client interfaces independently.

**How it showed.** After a withdrawal, another text with the same idempotency key got 201 and was not saved.

**Cause.** A withdrawal erased the request's hash, which would confirm a guess of the text, and an erased hash matched every request.

**Fix.** The hash is masked with a digest of the key, and the key is replaced by another part of that digest. A retry brings the key and can be
compared. Hashes that an earlier release erased match nothing, and give 409 with the reason `withdrawn`.

**Rejected.** Answering 409 to every request. A true retry must return the same ID.

**Cost.** Somebody with the disk who guesses the key can confirm a guess of the text.

**Tests.** `key_of_a_withdrawn_message_matches_only_its_own_request` in the daemon's `idempotency_keys.rs`.
