# The warning of a missing text model ended at a restart

**Found by** a model that tested the operator's tools independently.

**How it showed.** The text stayed undecodable, and `thicket status` had no warning until another such message arrived.

**Cause.** Only new messages set the warning.

**Fix.** A start also looks for a shown text in an unknown model.

**Cost.** One lookup for each stored log, at each start.

**Tests.** `text_in_unknown_model_is_relayed_and_readable_once_model_is_loaded` in the daemon's `federation.rs`.
