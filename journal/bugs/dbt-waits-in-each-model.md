# Each dbt model waited for a silent node

**Found by** an independent tester (a model).

**How it showed.** With the profile's first node paused, three trivial views took 162 s, and 7 s with it listed last.

**Cause.** dbt opens a connection for each model, and each began at the first node.

**Fix.** The process remembers when each node last failed, and every attempt takes the one that did so longest ago.

**Cost.** None.

**Test.** `test_dbt.py#test_a_node_that_has_failed_is_not_tried_first_by_each_model`, which counted six calls before.
