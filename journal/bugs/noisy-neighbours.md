# Noisy neighbours and overload

**Found by** the developers' own benchmarks, before 0.2.0.

**How it showed.** In one run of `07626bc`, 236 honest requests failed beside 300 churning tenants, 11 beside backfills and 78 beside all offenders, and the commit's p99 rose
from 17 ms to 345. In one run of `d9dab73`, overload refused 12% of light tenants' commits. Two causes were then removed ([fair shares](../design/fair-shares.md#old-against-new)), but nobody ran them again.

**What the rerun showed.** Both benchmarks ran three times each on 0.2.0 and on `9c81a13a`, alternately, on a machine that ran nothing else. [The record of runs](../design/earlier-measurements.md#noisy-neighbours) has the figures.

- We expected the old refusals, and they were already gone in 0.2.0. No honest request was refused beside any one offence, which includes 100,000 tables an hour and 10,000 connections.
- Beside all offenders together, one run of 0.2.0 had a commit refused, and one run with the fixes had two listings refused as having had their share of the CPU.
- In overload, light tenants missed 1 to 11 commits of 10,816. The report does not say whether those were refused or never sent. Their median of 3.6 s may be mostly the generator's own wait for a connection; we did not check.
- The fixes made two things worse. The honest p99 beside CSV backfills went from 14-40 ms to 96-181, and the rate in overload fell by 11%.

**State.** Open. No fix was tried for the latencies or for the last few refusals. They show only with the whole machine under load, so the benchmarks are their only test.
