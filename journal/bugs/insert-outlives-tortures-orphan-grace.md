# Torture: an `INSERT` failed with 400 because its file was missing

**Found by** `./tallyhouse torture --all --seconds 3600 --seed 107` on `e174514a`, on six cores of a machine whose load average was over 100.

**How it showed.** The run had 43 faults, 71,474 acknowledged commits and a clean audit, and kept every promise but one: a sound `INSERT` failed with "file ... is missing: it does not exist in the store". It changed nothing.

**Most likely cause.** The statement named its file just as `EMPTY_DISK_BESIDE_LAGGARD` began. The cluster was then down for 28 s, and the statement's second attempt ended 64 s after the file was named.
Torture sets `orphan.grace-seconds` to 45, so an upload that is not committed goes after 45 to 60 s, and its commit is refused, as `docs/guides/maintenance.md` says. The default is three days, and a statement lives for at most 25 hours.

**Not proven.** The logs name no collected object, so they cannot rule out that the store lost the upload with the emptied disk. The run's checks of objects all held, which speaks against that.

**Not changed at first.** A worker could start over when a commit that an earlier attempt built gets 400. That helps only with a grace far below the default, and would double the rows if such a 400 were ever wrong.

**It came again** with seed 4104, in a statement that lasted 138 s through two outages of all nodes. No disk was lost meanwhile, and a test then got the same error from a sweep alone.

**Fix.** A 400 blames the statement, but the files are the worker's own. So the worker now starts over, as it does after a conflict. The earlier worry applies no more than it does there: a 400 and a 409 both promise that no copy of the commit has landed or will, and torture checks both.
The checker is unchanged.

**Test.** `SqlSweptFilesIT`, which failed before the fix.
