# Retries of a long message kept an idle camp busy for an hour

**Found by** a model that tested overload independently.

**How it showed.** Three users retried a long report at `Retry-After`, and were refused for 3,400 s after the queue had drained.

**Cause.** Every refusal started the smoothing of the price, under which it falls slowly, and any price refuses a long message.

**Fix.** A refusal for length no longer starts the smoothing.

**Cost.** None.

**Test.** `retries_of_long_message_do_not_prolong_overload`.
