# The page could not withdraw a correction whose original its camp lacked

**Found by** a model that tested the clients independently.

**How it showed.** An administrator's camp was invited after the original. **Withdraw** said that the message was not available, and the text stayed.

**Cause.** The page always withdraws the original, and a server refuses a target that it does not have.

**Fix.** After that refusal the page offers to withdraw the correction alone. It asks again, since other camps then show the earlier text.

**Test.** `test_correction_can_be_withdrawn_alone_if_the_camp_lacks_its_original` in `tests/clients/test_page_corrections.py`.
