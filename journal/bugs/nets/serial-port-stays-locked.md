# A killed server could not reopen a pseudo-terminal

**Found by** a model that tested clients independently, on real processes.

**How it showed.** After SIGKILL, a server without capabilities got `Device or resource busy` from its KISS pseudo-terminal until the modem's program was restarted.

**Cause.** The serial library sets `TIOCEXCL`, and clears it only at a clean close. A pseudo-terminal keeps the flag while its other end is open.

**Fix.** The server clears the flag after the open. The library's `flock` remains, so a second server is still refused.

**Cost.** A program that takes no `flock` can open the port while the server uses it.

**Test.** `serial_port_is_locked_without_the_exclusive_flag`.
