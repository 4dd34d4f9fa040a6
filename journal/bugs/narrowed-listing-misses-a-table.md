# A listing by grants on single tables showed one twice or never

**Found by** an independent tester (a model), from the code.

**How it showed.** A table that was renamed between two granted names during a listing was in it twice, or not at all. Names with characters beyond U+FFFF also came in another order, so a `name-prefix` could miss them.

**Cause.** The gateway looked each granted name up by itself, in Java's order of strings, and so bypassed the record of renames that holds other listings together.

**Fix.** The granted names go to the home shard with the listing, which is then like any other. The first attempt let the former name of a hidden table through, and the test caught it.

**Cost.** None. A page takes one read, where it took one for each name.

**Tests.** `test_grants.py#test_a_listing_by_grants_on_tables_shows_a_renamed_one_once` and `#test_and_is_in_the_order_of_any_other` failed before the fix.
