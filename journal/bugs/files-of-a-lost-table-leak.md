# The files of a table whose creation was lost stayed for ever

**Found by** a review of [the rebuild's design](../design/rebuild.md) (by a model).

**How it shows.** A table is created and written, and its shard is rebuilt from a copy that is older. After days of collection the table's file is still in the store.

**Cause.** Orphans are swept table by table, and the shard no longer has this one.

**Why it stayed open.** A fix must list the whole store, and delete under every prefix that no shard knows. Those files are also all that is left of acknowledged commits, and an operator may want to
commit them again. Such a sweep needs a fence against creations that are under way, and we did not build it. The leak costs space, and the rows cannot be erased.

**A second look** found that a fence would not be enough. A lost table and one whose shard was rebuilt from the wrong copy look the same: the shard says that it has no such table. The operator
can still bring back a newer backup of the catalog, which needs those very files. A sweep would thus delete the last copy of acknowledged rows on the word of a shard that is known to have forgotten things.
Only an operator can say that they are not wanted.

**Fix.** `check --erase-leaked UUID` deletes them. It asks the table's shard after listing each page, and refuses if that has the table.

**What it costs.** The operator must ask for it.

**Test.** `CollectionTest#theFilesOfATableWhoseCreationARebuildLostGoOnlyOnAnOperatorsWord`, which replaces one that expected a sweep and failed.
