# A Matrix login returned the wrong user ID

**Found by** a model that tested the client interfaces independently.

**How it showed.** A login as "Élodie" returned another ID than `/whoami`.

**Cause.** Only ASCII was lowercased.

**Fix.** The name is normalized like every other.

**Cost.** None.

**Tests.** `matrix_login_returns_the_stored_form_of_the_name` in the daemon's `names.rs`.
