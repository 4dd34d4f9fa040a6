# The next tenant in a tab saw the last one's names

**Found by** an independent tester (a model), in the console. After a sign-out, the address and Back still opened the first tenant's table names under the second's session. No rows leaked.

**Cause.** Addresses hold names, and the tab's history outlived the session.

**Fix.** Each history entry records who visited it, and is emptied if somebody else comes to it. Signing out empties the present one. A page from the browser's back-forward cache is drawn again.

**Cost.** None. A shared address has no owner, and opens as before.

**Test.** `test_console.py#test_the_next_to_sign_in_sees_none_of_the_last_ones_names` and `#test_a_page_from_the_back_forward_cache_shows_nothing_after_a_sign_out`.

**It came back through the search box.** Another independent tester (a model), on the clients, found that a page on which the first tenant had searched still opened for the next.
Putting the search in the address replaced the entry's state, and so dropped its owner. It now keeps the state, as the SQL page does; no other page writes to the history.
`test_console.py#test_the_next_to_sign_in_does_not_see_the_last_ones_search` shows it.
