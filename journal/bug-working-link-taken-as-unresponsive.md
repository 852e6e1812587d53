# A working link is taken as unresponsive after faults (open)

**Found by** the fuzzer, on seed 200020339, once it checked healthy paths after faults too.

**How it showed.** A server gave up a lossless link.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `known_issue_working_link_is_taken_as_unresponsive_after_faults`.
