# One client's repeated long sends blocked every request

**Found by** a model that stress-tested the server independently, and one that reproduced the known limits.

**How it showed.** 100 abandoned retries of one 8 kB send delayed another user's urgent send by 73 s.

**Cause.** The text was coded before its key was looked up, in an unbounded queue that a closed connection did not cancel and that database reads
shared.

**Fix.** Each sender codes one text of a kind at a time, after a lookup of the key, and waits in the request's own future. Short, long and urgent long
texts have separate threads. More than 16 waiting long texts of one user are `busy`.

**Cost.** A user's next long text waits for as long as the last one took, because decoding is slower than coding.

**Tests.** `long_sends_of_one_user_are_refused_beyond_a_limit_and_others_proceed` in the daemon's `client_limits.rs`.
