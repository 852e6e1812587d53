# `provision` rejected the file that `roster rebuild` wrote

**Found by** a model that tested the operator's procedures independently.

**How it showed.** The rebuilt file lacked `urgent_only_camps`. From one export, a net with callsigns failed the check that all
stations have one.

**Cause.** The field was not written, and the check included camps whose radios the file does not describe.

**Fix.** The field is written, and the check skips camps with `keep_config`.

**Test.** `directory_rebuilt_from_one_export_has_urgent_only_camps_and_callsigns` in
`thicket-server/tests/daemon/provisioning.rs`.
