# The manual contradicted itself

**Found by** a review of the documents (by a model), which listed every promise and compared the pages with each other and with the code.

**How it showed.** Seventeen pairs of pages disagreed, four statements were untrue of the code, and one limit was stated nowhere.

**Cause.** Most facts were written on several pages, and a change rewrote only the nearest. Others were aims that stayed after a measurement had
missed them. Tests hold the settings, the routes, the kit's exclusions and the names of tests to the code, and nothing holds the prose.

**Fix.** Each was settled by reading the code or the measurement. No cluster was run for it.

| the pages disagreed on | what is true |
|---|---|
| the "only exception" to the promises | There are several. `docs/reference/promises.md` now lists them in one place. |
| whether an overtaken create-or-replace lands | The product was [changed](overtaken-replacement-discards-rows.md) to refuse it. Blind appends remain, as a table's own choice. |
| whether snapshot ids count 1, 2, 3 | They do, but for a rebuild. Engines see them as sequence numbers. |
| whether a commit's cost grows with the catalog | Its rows do not. Its CPU rose by 45% at full size. |
| whether only the heaviest tenants are refused | They are refused first. Light ones were refused too in overload. |
| whether bounds narrow | They do. The reference had been mended with [the statistics](statistics-miss-rows.md). |
| a file listing's schema | It is the snapshot's own after a replacement. |
| whether storage credentials can be revoked | They end within a minute. A deletion still waits for their stated expiry. |
| how long they last, and whether they write | A load's last as long as its hold, and the route's an hour at most. A reader's only read. |
| whether a 400 or 409 settles earlier attempts | The product was [changed](refused-request-lands-later.md) so that it does, for the same bytes. |
| whether a new secret can be resent | It can with a key. The Java client sends none, and so does not resend it. |
| whether every limit answers 429 | A create past `tables` is a 403. |
| when deleted bytes are erased | A pack goes by its own age, so a day after the deletion is the upper bound. Files of any size are [now rewritten](erasure-does-not-reach-everywhere.md). |
| whether separate machines were measured | They were, and a whole write cost about three times the figure that the sizing page planned with. |
| what loses unsynced writes in a build | The simulation does for the catalog, and `PowerLossTest` for the store. |
| whether a commit opens its files | It [now reads](misnumbered-file-skipped.md) their footers. |
| the archive's version | The steps of installing no longer name one. |

The worker does not use the Java client, PyIceberg has its own option for planning on the server, and a table has at most 1,000 tags. "A step of a
clock changes nothing" was too wide: SQL's `now()` and a rebuild's new ids both read a clock.

**A wrong guess.** The first plan for the runbook's backups was to restore every disk and reboot, since the cluster then serves with no further step.
But it then issues the lost ids again, and an old token could name a new tenant. Without the reboot the nodes see that their disks are old, and the
rebuild that follows moves the ids on. The runbook prefers that, and otherwise asks for a new secret. Both follow from the code, and no test restores a whole cluster.

**Left for the code.** The words were not weakened where the product is at fault:

- `up` and `down` require `--dir`, and ignore `TALLYHOUSE_DIR`.
- One tenant can still delay another's commits, and a commit's CPU grows with the catalog. `docs/reference/performance.md` has both as measured.
- An engine's replacement with no snapshot empties a table that has changed since the engine loaded it.

**Cost.** None, since only documents changed.

**Test.** None shows the contradictions. `PromisesTest` checks that each test which `docs/reference/promises.md` names exists.
