# A large rendering started again after any passing fault

We knew of it from the work on [rendering](../design/rendering.md). A table's first manifest list reads all its files from the shard, and stores thousands of manifests. One election or one refused write threw all that away, and the next request began again, so a table that is large enough might never load.

Once a rendering has read 5,000 files, it now repeats the one step that failed, up to ten times and a second apart, as SQL's transfers already did. That covers each page of changes, each manifest, the list, and the note in the catalog. Each is safe to repeat, because a key
takes the same bytes twice and the first note wins. Small renderings still fail at once, since starting them again costs little.

Keeping the work across requests was not built. It would need manifests that no note protects from the sweep, and would still not survive the node.

A manifest is now kept in memory until it is stored, which is up to 8 MiB for each one that is open or on its way. `LargeRenderingsTest#aLargeRenderingGoesOnAfterPassingFaults` shows it.
