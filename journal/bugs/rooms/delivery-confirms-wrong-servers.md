# "Who has it?" confirmed an order that reached nobody

**Found by** a model that tested the web page independently, and one that tested the operator's tools independently.

**How it showed.** A direct message to a misspelt name was "confirmed at 1 of 1 camp". A camp that had been removed from a seeded room confirmed a
later order.

**Cause.** The server of an unknown user leaves the room, and so the list. Answers were not restricted to the room's servers.

**Fix.** The server of an unknown or disabled recipient is `missing`, and only the room's servers are listed otherwise.

**Cost.** None.

**Tests.** `server_of_an_unknown_user_is_missing` in the daemon's `delivery_queries.rs`. `server_that_was_removed_from_a_seeded_room_does_not_confirm`
is there too.
For the page, `test_urgent_message_to_a_misspelt_name_is_not_confirmed` in `tests/clients/test_page_names.py`.
