# An open room kept the administrator of a retired camp

**Found by** a model that tested rooms independently on real processes.

**How it showed.** A restricted open room was locked once its only administrator's camp was retired.

**Cause.** Retirement removed only present members, and an open room records no presence of users.

**Fix.** It also removes the users with a role.

**Cost.** None.

**Tests.** `open_room_loses_the_administrator_of_a_retired_server` in `directory/tests/recovery.rs`.
