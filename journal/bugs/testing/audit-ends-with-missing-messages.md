# One audit on a net ended with four missing messages

**Found by** the audit on real processes, on seed 1103 with `--nets` at 1de1c4d. **Never reproduced**, so its cause is unknown.

**How it showed.** One server had four missing messages and closed private rooms when the 180 s for convergence ended. The run kept no data ([audit.md](../../audit.md#after-the-fixes-of-findings-5-and-7)).

**Why no commit is known to have cured it.** Eight more runs of that seed at the same commit passed, and so did over 20 on later ones. A seed fixes the faults and not their timing, so there is no failing run to bisect.

**Test.** None shows it. `scripts/test` runs the same audit with a shorter load. This runs the original one:

```sh
python3 tests/audit/run_audit.py --thicket target/debug/thicket --nets --seed 1103 --load-seconds 120
```
