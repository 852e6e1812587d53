# Two links behind a NAT swapped their budgets

**Found by** a model that tested link adapters on real processes.

**How it showed.** Headquarters sent 24,000 bytes in 600 s on a satellite path whose budget was 3,000.

**Cause.** Both links ended on one socket without a remote address. A handshake names no link, so it went to the one that had been silent longest.

**Fix.** That configuration is refused if either link has a budget. With remote addresses, a handshake from elsewhere goes only to the one link that has the same host. Naming the link in the handshake would have changed the wire format.

**Cost.** Such a server needs a second port. Such links do not follow a handshake to another host.

**Tests.** `metered_link_that_cannot_be_told_from_parallel_one_is_refused` and `handshake_from_new_port_goes_to_parallel_link_of_same_host` in the daemon's `udp_links.rs`.
