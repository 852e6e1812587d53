# One origin's long messages starved another origin's longer one

**Found by** a model that tested overload independently.

**How it showed.** A report of 25 s of airtime was not shown after 1,500 s, while another camp kept the link full.

**Cause.** Transfers were served by the fewest remaining bytes, and each free slot got a shorter message.

**Fix.** Each transfer has a deadline, from its size and that of its origin's earlier transfers.

**Cost.** None.

**Test.** `long_messages_of_one_origin_do_not_starve_longer_message_of_another`.
