# One panic in a password check refused all later logins

**Found by** a model that read what a panic does in each thread. No input is known that causes one.

**How it showed.** With an injected panic, every later login and change of password got "retry in 5 s" until a restart.

**Cause.** Argon2 runs on one thread, which ended with the job, and a closed queue counted as a full one.

**Fix.** The thread catches a job's panic, so only that request fails.

**Test.** `worker_runs_later_jobs_after_a_panic` in `accounts/password.rs`.
