# Bugs

One file for each bug: how it showed, its cause, its fix, the attempts that failed, and its test. The areas are model-labelled.
[docs/known-issues.md](../../docs/known-issues.md) lists those that are open.

- [clients](clients/README.md)
- [links](links/README.md)
- [nets](nets/README.md)
- [page](page/README.md)
- [provisioning](provisioning/README.md)
- [replication](replication/README.md)
- [rooms](rooms/README.md)
- [second-copies](second-copies/README.md)
- [status](status/README.md)
- [storage](storage/README.md)
- [testing](testing/README.md)
