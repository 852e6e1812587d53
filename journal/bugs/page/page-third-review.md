# Sixteen faults of the page after 0.3.0

**Found by** a model that used the page in Chromium behind a delaying proxy, with a slowed CPU.

| How it showed | Cause | Fix |
|---|---|---|
| A phone that reconnected to 300 messages marked 2 to 5 of 10 orders as read | The view followed the end of each page of 50 | Automatic scrolling never moves an unread message out of the top of the view. An urgent message also needs an input in the last 15 s, because an unattended screen would otherwise end its alerts |
| A text of 72 lines was read although its middle was never shown | Only its two edges were tracked | The seen ranges must cover the text, and **Next urgent** goes to the first part that they do not |
| Search and export were silently incomplete | They used only `is_catching_up`, which ignores a message that has been missing for under a minute | Any missing or held message, a lag, rows that the feed has not passed, and an unreachable server of the room are reported. The warnings are above the results |
| "1 of 2 camps" for ever | The sender's camp was always expected | It is expected only if another member there is known. Of an open room, only that camp knows its members |
| A blank page after one failed request | A browser does not request a failed module again | `loader.js` reloads up to 5 times, and `index.html` has a link in case the loader fails too |
| The first word's results under the second word | Both searches were one action, so the second was dropped | Each search is an object with its own action |
| "3 of 4 camps can be reached" with every link cut | Each idle link is found dead at its own time | The page states only the proven lower bound of unreachable camps |
| An unchanged correction reset the acknowledgements | No comparison | Nothing is sent, unless an earlier attempt may have been saved |
| "Who acknowledged?" kept a corrected order | The dialog had a copy of the message | A notice, with a link to the correction's list |

The smaller ones: quotations have two lines below their label; an acknowledgement whose reply is lost shows no error once it appears; a room names its
misspelt invitees; a removed user is told; search labels corrections; the export takes the search's room and dates; and the room's summary wraps.

**Cost.** In a busy federation some message is usually missing, and its room is unknown, so most searches there carry the warning. A page that nobody
touches stops following its room once an unread order has reached the top.

**Tests.** `test_page_reading.py` and `test_page_answers.py` in `tests/clients`, and the daemon's `incomplete_answers.rs`.
