# An id landed twice after a TRUNCATE was undone

**Found by** an independent tester (a model).

**How it showed.** An event was resent between a `TRUNCATE` and the restore that undid it. The replay then landed it beside its restored row.

**Cause.** The second landing overwrote the first in the id's row, and the restore discarded the second.

**Fix.** The row keeps the earlier landings that are still within their windows.

**Cost.** For a window after a restore or an emptying, each id that lands takes one more read.

**Test.** `DuplicatesModelTest`, all six of whose seeds failed before.
