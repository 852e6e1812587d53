# A lost roster founded a new federation over the existing camps

**Found by** a model that tested deployment independently.

**How it showed.** With `coalition.key` and `roster.toml` lost, `provision` overwrote the camps' files with those of a new
federation, and no server started.

**Cause.** A missing roster was taken as proof of a first run.

**Fix.** `provision` refuses if a camp's directory has a roster, and names `roster rebuild`.

**Test.** `lost_roster_does_not_found_a_federation_over_the_camps` in `thicket-server/tests/daemon/provisioning.rs`.
