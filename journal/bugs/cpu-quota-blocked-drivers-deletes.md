# The CPU quota blocked drivers' deletes

**Found by** an independent tester (a model).

**How it showed.** Past the quota, SQLAlchemy could not connect, and asyncpg was told `text` for a `bigint` parameter. So neither could send the `DELETE` that the quota allows.

**Cause.** The quota also refused descriptions, and the queries with which drivers greet a server.

**Fix.** It lets a description pass, and three greetings by their exact words. A rule such as "reads no table" would let `range` use any amount of CPU.

**Cost.** A tenant past its quota can have statements bound, which is metered.

**Test.** `BillingIT#pastItsQuotaOfCpuATenantsRunningQueryGoesOnAndSqlOnlyRemoves`.
