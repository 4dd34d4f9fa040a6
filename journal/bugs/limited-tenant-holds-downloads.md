# A limit on one tenant's bytes stalled the others' SQL

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** While a tenant that was limited to 1 MiB/s scanned a table, another's query of a few rows took 40 s.

**Cause.** A worker had sixteen permits for ranges being downloaded, and a range kept its permit while it waited out its
tenant's limit.

**Fix.** Each statement has eight permits of its own. The worker's slots bound the total. A share for each tenant of one pool
would still have let two limited tenants take it all.

**Cost.** One statement downloads eight ranges at once where it had up to sixteen, and four together can hold 128 MiB where
they held 64. It was not measured.

**Test.** `SqlGuardsIT#aTenantWhoseDownloadsWaitHoldsUpNoOthers`. A first version set a real limit and allowed a minute, and passed
without the fix too, so this one holds the downloads up for good.
