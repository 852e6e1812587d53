# During a key rotation, a link's ends started different sessions

**Found by** the fuzzer (`--rooms`, seed 300000375), as a working link that was taken for unresponsive. It was then repeated on real processes.

**How it showed.** A server with a new and a previous key dialled while its peer did. Each answered the other, and each started the session of its own initiation. Neither could read a frame for 15 minutes.

**Cause.** The end with the lower public key keeps its initiations. A server took that role if any of its initiations had used a lower key than the peer's, while the peer compared only the key that it knew.

**Fix.** The role is decided when the peer's initiation arrives, from the key that it is for.

**Cost.** None. Nothing changes for a server with one key.

**Test.** `initiation_with_a_key_that_the_peer_does_not_know_gives_no_precedence`.
