# A post's local times were stored an hour off

**Found by** an independent tester (a model), who saw the PostgreSQL port and SQL disagree about a zone.

**How it showed.** Noon in Vancouver was posted with `timezone=America/Vancouver`, and SQL read 13:00 in that zone. Thirteen names were affected, in Canada,
Cuba and Morocco.

**Cause.** Posts took their offsets from the installed JDK, and SQL from DuckDB. JDK 25.0.3 has the rules of 2026a, and several governments have changed their
clocks since.

**Fix.** We compared libraries with DuckDB 2.0.1, for every zone and about every 22 days.

| rules | names that differ from 1970 on |
|---|---|
| ThreeTen Backport 1.7.4 (2026c) | 6 |
| ThreeTen Backport 1.7.5 (2026e) | 2, both Cuba |
| Joda-Time 2.15.1 | none |

Joda-Time differs for over a hundred names before 1970, where it keeps histories that the main database has merged. Taken alone, it would have moved some old
birthdays to the day before. So `ZoneOffsets` takes times from 2025 on from Joda-Time, and earlier ones from the JDK. Asking DuckDB itself would need no
matching of versions, but a gateway would have to load it or start a child for a post.

The new test then found that `EST5EDT` and its three siblings differ in their past too, so they always come from Joda-Time. The fictitious `SystemV` zones differ
in the year when their summer time begins, around 1900, which has no right answer.

**Tests.** `ZoneRulesTest` compares every zone with DuckDB from 1903 to 2030, so an upgrade of either library alone breaks the build.
`ToolStatementsIT#aPostAndSqlAgreeOnAZoneWhoseRulesChangedAfterTheJdksRelease` was the expected failure.
