# A Matrix alias with a colon selected another room

**Found by** a model that tested rooms independently, and one that tested the clients.

**How it showed.** `#medical: confidential:thicket` resolved to the open room "medical". A room named "2-20270109" could not be found by its name.

**Cause.** The alias was split at its first colon, and text in the form of an identifier is never taken for a name.

**Fix.** The server name is removed from the end of an alias. A new room cannot have the form of an identifier as its name.

**Cost.** Existing rooms with such names are still found only by their identifiers.

**Tests.** `alias_keeps_the_colons_of_a_name_and_a_name_cannot_be_an_identifier` in the daemon's `names.rs`.
