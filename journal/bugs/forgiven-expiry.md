# An expiry that `CompactionIT` forgave

**Found by** `CompactionIT`, once, with "snapshot has expired" and no stack. Another run once left 24 objects too many.

**Not reproduced, and not proved harmless.** The fear was that a pinned snapshot had expired. By the code it cannot: a pin's command checks
the snapshot and writes its held row together, and a listing by the table's id accepts any snapshot with such a row. The test now reports a refused pinned read in its own words, and
forgives an expiry only in its unpinned count, and only if the snapshot is no longer listed. So a recurrence will say which it was. The 24 objects fit
a spare pin from a lost reply, but that run kept no rows to check. Nothing was changed.
