# Mark all read cleared an urgent message without asking

**Found by** the model that fixed the page's other bugs, by reading.

**How it showed.** While the room list lagged behind the timeline, the button marked a new urgent message as read with no question.

**Cause.** The question depended on the list's count, and the mark on the timeline's cursor.

**Fix.** `markAllRead` takes the cursor, and then asks the server for an unread urgent message.

**Cost.** One more request for each tap.

**Test.** `test_mark_all_read_asks_about_an_urgent_message_that_the_room_list_lacks` in `tests/clients/test_page_faults.py`.
