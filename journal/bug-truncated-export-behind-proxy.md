# A truncated export looked complete behind a proxy

**Found by** a second model that tested the clients independently.

**How it showed.** With nginx's defaults, `thicket export` exited with 0 after 1,024 of 12,000 rows when the server was killed.

**Cause.** In HTTP/1.0, the end of the connection ends a body without a length.

**Fix.** For that version, the server writes the export to an unnamed temporary file and sends its length.

**Cost.** Such an export starts later, and needs space in the temporary directory.

**Tests.** `export_over_http_1_0_states_its_length` in the daemon's `incomplete_answers.rs`.
