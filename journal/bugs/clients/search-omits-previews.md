# Search and export omitted previews and missing history without saying so

**Found by** a model that tested the web page independently.

**How it showed.** An urgent message on screen gave "No message matches", and the file lacked it. Nothing said that earlier history was missing.

**Cause.** Both read only shown messages.

**Fix.** Both include the previews that the user gets, and report a catch-up, missing earlier messages and rooms of which only urgent messages arrive.

**Cost.** The upgrade rebuilds the search index in the background.

**Tests.** `search_and_export_have_the_previews_that_the_user_gets` in the daemon's `previewed_messages.rs`.
`search_and_export_report_a_room_of_which_only_urgent_messages_arrive` in the daemon's `incomplete_answers.rs`.
