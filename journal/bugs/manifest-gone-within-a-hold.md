# A manifest that went missing: not reproduced within a hold

One scan in 29 of an overloaded benchmark once found a manifest gone, with a hold of 30 s, and [nobody had timed that scan](../design/garbage.md#a-manifest-that-went-missing).

We read the path again (a model), this time for what a node remembers: its cached lists, the notes that come with a load, and the holds of a moment ago. A warm node could hide a lost object, and `RandomHoldsTest` scanned each load only through the node that had served it.
It now also scans every load through a node that remembers nothing, until the hold ends. No scan failed.

`RandomHoldsTest#aScanThatOutlivesItsHoldFindsAManifestGone` shows that a scan which takes longer than its hold meets exactly this symptom. That remains the only explanation that we have, and it breaks no promise. We did not run the benchmark again, so this is evidence and not proof.
