# Camps disagreed on a seeded room's restriction and former administrators

**Found by** a model that tested the operator's tools independently on real processes.

**How it showed.** An administrator lifted a restriction, and camps with another `roster.toml` went on refusing every send. After
a new coalition key, a camp that had been cut off ignored a former administrator's removal for good.

**Cause.** Each server derived the last unrestricted version and the former administrators from the versions that it happened to
have seen. The first of these came with the [fix of ignored restrictions](../rooms/seeded-restriction-ignored.md), whose overrides had
to name exactly that version.

**Fix.** Only the coordinator derives the unrestricted version. The update file carries it and the former administrators in signed
updates of version 0, which the previous release ignores. An override names the version under which it was made, and counts if
that is after the last unrestricted one.

At first those updates were comment lines for the previous release. A model that retested the fix found that a file which was
applied at a server of that release then lost them, so a new restriction had no effect. They now have an index and a name that it
accepts.

**Test.** `last_update_file_alone_gives_the_former_administrators_and_the_unrestricted_version`.
