# The next tenant in a tab saw the last one's names

**Found by** an independent tester (a model), in the console. After a sign-out, the address and Back still opened the first tenant's table names under the second's session. No rows leaked.

**Cause.** Addresses hold names, and the tab's history outlived the session.

**Fix.** Each history entry records who visited it, and is emptied if somebody else comes to it. Signing out empties the present one. A page from the browser's back-forward cache is drawn again.

**Cost.** None. A shared address has no owner, and opens as before.

**Test.** `test_console.py#test_the_next_to_sign_in_sees_none_of_the_last_ones_names` and `#test_a_page_from_the_back_forward_cache_shows_nothing_after_a_sign_out`.
