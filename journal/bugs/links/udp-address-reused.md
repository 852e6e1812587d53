# A peer on another peer's former address was ignored

**Found by** a model that tested link adapters on real processes.

**How it showed.** Nothing reached or left a camp after its provider gave it the address that was configured for another one.

**Cause.** A datagram from a configured address went to that link without a check.

**Fix.** The link has to authenticate the datagram first. Otherwise the links to other peers on that socket are searched.

**Cost.** Each datagram from a configured address is decrypted twice.

**Tests.** `peer_is_followed_to_configured_address_of_another_peer` in `udp_links.rs`.
