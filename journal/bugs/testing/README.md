# Bugs: testing

- [One audit on a net ended with four missing messages](audit-ends-with-missing-messages.md)
- [The audit's exemptions outlasted their disk losses](audit-exemptions-outlast-disk-losses.md)
- [The checker blamed the protocol for a cut that outlasted the run](checker-blames-cut-that-outlasts-run.md)
- [The checker excused spurious resends on slow links](checker-excuses-spurious-resends.md)
- [The checker did not count the bytes of fragments](checker-trusts-fragment-report.md)
- [On a busy host, `thicket cluster run` starved its own clients](cluster-starves-its-clients.md)
- [Promises that contradicted each other](conflicting-promises.md)
- [The fuzzer reported that a removed camp showed a later message, which it had not](fuzzer-blames-text-of-resumed-node.md)
- [The fuzzer expected an acknowledgement in a destroyed room](fuzzer-expects-acknowledgement-of-destroyed-room.md)
- [The benchmark of a large store failed its last check](large-store-benchmark-fails.md)
- [The simulator's exemptions were wider than their reasons](simulator-exemptions-wider-than-reasons.md)
- [The test of a message from an empty disk failed after a stall of the host](test-of-empty-disk-fails-after-stall.md)
