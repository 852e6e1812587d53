# The sender's camp was never listed as not having acknowledged

**Found by** a model that tested the room view and the composer in Chromium.

**How it showed.** "0 of 3 camps" became "1 of 4" when a colleague of the sender acknowledged.

**Cause.** The API's `missing` has only the other servers, and `acknowledged` has all.

**Fix.** The page lists the sender's camp until somebody there has acknowledged, except in a direct room with another camp.

**Cost.** None.

**Test.** `test_page_and_js_sdk_exchange_relations_across_a_cut` in `tests/clients/test_relations.py`.
