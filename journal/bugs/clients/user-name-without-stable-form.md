# An account with a Cherokee name could not log in

**Found by** a model that reproduced the known limits on real processes.

**How it showed.** `user add` accepted the name, and every request with the stored name was rejected.

**Cause.** Lowercasing gives characters that the PRECIS profile rejects.

**Fix.** A name is refused unless its normalized form passes too.

**Cost.** Such names cannot be used.

**Tests.** `rejects_user_names_that_hide_or_imitate_characters` in `directory/names.rs`.
