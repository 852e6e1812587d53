# A truncated export looked complete behind a proxy

**Found by** a second model that tested the clients independently.

**How it showed.** With nginx's defaults, `thicket export` exited with 0 after 1,024 of 12,000 rows when the server was killed.

**Cause.** In HTTP/1.0, the end of the connection ends a body without a length.

**Fix.** For that version, the server builds the whole export first and sends its length. It keeps 16 MiB in memory, and the rest in an unnamed
temporary file.

**Rejected.** A file for all of it. A model that retested that fix got 503 on a full disk, where history must stay readable.

**Cost.** Such an export starts later, and at most 4 run at once. One of over 16 MiB fails with 503 if the temporary directory is full.

**Tests.** `export_over_http_1_0_states_its_length` in the daemon's `incomplete_answers.rs`.
