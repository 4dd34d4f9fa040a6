# `status` passed while the catalog's disks were full

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two of three nodes that had only the catalog's role were full. Every write got 429, and `status` exited with 0 and named no trouble.

**Cause.** Only the store's figures for a full or failing disk reached `status`.

**Fix.** The replicas' figures do too, with a new one for a log that cannot be written, and one for a map that cannot be saved. A node that is only a worker shows a bad disk at the next change of the map.

**Cost.** None.

**Test.** `StatusReportTest#aBadDiskIsATroubleWithoutAStoreToo`.
