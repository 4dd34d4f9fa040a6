# A failing rebuild was silent for twenty minutes

**Found by** an independent tester (a model), beside [another bug](rebuild-refused-for-an-unplaced-copy.md).

**How it showed.** `rebuild --confirm` got 500 again and again, and printed the cause only after about twenty minutes.

**Cause.** The client allows a rebuild much time, and went on resending for all of it.

**Fix.** It gives up once a plan or a rebuild has been refused for twenty seconds. One that is still at work keeps its time. Why one part was once refused for a better copy was not traced.

**Cost.** None.

**Test.** `RestTest#aRebuildThatKeepsFailingSoonTellsWhy` failed with the fix undone.
