# Do more machines do more work?

## The questions

We wrote each of these down before borrowing the machines for it. On one machine all the nodes share the same cores, disk and clock, so adding nodes adds no capacity, and no run there can answer them.

1. Do three servers of 8 cores carry `peak` (10,000 whole writes a second to 30,000 tables), and do nine carry `mixed`, with none refused? What is the commit's p99, beside the bare round trip of the same run?
2. What is the highest rate of whole writes at a p99 of 25 ms on three servers and on nine, in two steps and in one call? Is the second at least 0.85 times three times the first?
   If the bare round trip's p99 passes 6 ms, the limit is 2.5 times that p99, where that is more than 25 ms.
3. Only if nine servers scale well enough to leave it open: do 27 carry 100,000 writes a second to 300,000 tables?
4. Do [Raft's shared ticks](write-cpu-account.md) gain anything when each node has its own clock?

The first half of question 1, and question 4, need only three servers and their generators, so we start with those.
Questions 1 and 2 then need nine servers and three generators. Machines differ, so the same nine also run as three clusters of three, and we compare those with the one cluster of nine.

Nine servers acknowledged three times what three had, and 39,000 writes a second in one call. That leaves question 3 open, so we grow the cluster to 27 servers and nine generators.
It also answers whether the rate at 25 ms grows linearly from nine to 27. Before they join, the new servers answer two questions that the first runs on nine raised:

5. Nine servers did not carry `mixed`. Do they carry half of it?
6. Do they carry `peak` for three minutes without a pause, now that [the planner leaves their shards alone](placement.md#shares-were-wrong-for-replicas)?

Three servers then took 10,000 writes a second for 15 s, to 900 tables, which the first three had not. That reopens question 1, so three more clusters of three run `peak` itself.

## The answers

1. No. Three servers missed 2 to 7% of `peak`'s writes, and nine failed three quarters of the engines' appends in `mixed`. In both cases their cores were nearly full.
2. In one call, the rate grows nearly linearly: 4,000, 12,000 and 36,000 a second on 3, 9 and 27 servers. In two steps it does not: 2,000 to 3,000, then 4,500, then 13,500.
3. No. With only 8,100 tables, 27 servers answered 91,000 a second in one call and 79,000 in two steps, with a p99 of seconds. We saw no reason for more tables to be quicker, so we did not run 300,000.
4. No. Shared ticks have since been removed.
5. They carry its native writes, but 2% of the engines' appends fail.
6. Yes, with none refused, and a commit p99 of 42 ms.

Every run's check passed: each acknowledged commit was there exactly once, and no other was. The machines cost 195 core-hours in all.

## Machines and method

Each server and generator was a virtual machine with 8 AMD EPYC cores, 32 GiB of memory and one ext4 disk, on which a sync took about 0.6 ms. There was a generator for every three servers, and two in the first runs.
Traffic went through tunnels that use the machines' own cores. The median round trip was 2 ms, and hosts differed: with equal shares of the load, one server used 3.4 cores and another 4.9.
Nodes had no TLS, and default settings but for `request-key.seconds=30`.

Seeding takes minutes, so we did not run `bench commit` once for each rate. A throwaway driver called the same generator, seeding and check, for one rate after another on the same tables. It is not in the repository.
Each step corresponds to `bench commit --steady --skew 0 --stagger 8 --rate R --tables T`, but for a warm-up of only 2 to 3 s once the JVMs were warm. The driver also ran `bench mixed`, and started the generators together.

The method has four weaknesses.

- Most steps lasted only 12 to 15 s. That flatters a cluster near its limit: three servers took 10,000 a second for 15 s to 900 tables, but not for 90 s to 30,000.
- Each step writes to a new day's partition. With 30,000 tables, few partitions fill within a step, so the later steps of `peak` did little compaction. Even first steps did only half to three quarters of it, with no backlog at their end.
- Except in `mixed`, every table got the same rate. Tenants were uneven.
- The catalog held only the busy tables, with 1,000 snapshots each.

In the tables, times are in ms, as p50 / p99. A miss counts as 30 s. *CPU* (in ms), *packets* and *compacted* files are for each write, on all servers together. *Stolen* is the cores that hosts took from all the servers.

## Three servers, and the ticks

These are runs of `706706b3`, in order, on the same machines. The first had 900 tables, and the others 300. "No ticks" is `replication.round-tick-us=1`.
"Short gaps" adds `replication.spare-gap-us=1`, `store.relay-gap-ms=1` and `store.sync-spacing-ms=1`. One server ran `perf` during the last step of "no ticks 2".

| run | kind | offered | seconds | answered | missed | commit | whole write | round trip | CPU | stolen | packets | compacted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| first | two steps, warming | 3,000 | 15 | 3,012 | 0 | 9.0 / 23.6 | 20.0 / 44.9 | 2.1 / 7.1 | 3.65 | 0.39 | 6.2 | 0.95 |
| first | one call, warming | 3,000 | 10 | 2,985 | 0 | 8.3 / 19.4 | 8.3 / 19.4 | 2.0 / 18.8 | 3.35 | 0.34 | 3.8 | 0.87 |
| first | two steps | 2,000 | 15 | 1,988 | 0 | 8.8 / 19.1 | 19.3 / 34.8 | 2.2 / 6.1 | 5.13 | 0.56 | 8.1 | 0.99 |
| first | two steps | 4,000 | 15 | 4,010 | 0 | 12.9 / 38.7 | 28.5 / 59.1 | 2.6 / 8.6 | 3.25 | 0.51 | 5.0 | 0.96 |
| first | two steps | 6,000 | 15 | 5,969 | 0 | 21.0 / 99.1 | 49.4 / 139 | 2.9 / 14.3 | 2.48 | 0.55 | 3.9 | 0.87 |
| first | two steps | 8,000 | 15 | 7,889 | 0 | 28.1 / 248 | 80.3 / 430 | 3.3 / 15.8 | 1.95 | 0.33 | 4.1 | 0.59 |
| first | two steps | 10,000 | 15 | 8,777 | 0 | 52.9 / 426 | 316 / 4,997 | 3.8 / 15.7 | 1.78 | 0.34 | 4.4 | 0.34 |
| first | one call | 4,000 | 15 | 4,022 | 0 | 11.9 / 42.8 | 11.9 / 42.8 | 3.0 / 9.2 | 3.18 | 0.45 | 3.0 | 0.39 |
| first | one call | 7,000 | 15 | 7,017 | 0 | 18.2 / 103 | 18.2 / 103 | 2.8 / 21.1 | 2.17 | 0.17 | 2.3 | 0.78 |
| first | one call | 10,000 | 15 | 9,818 | 0 | 73.8 / 985 | 73.8 / 985 | 3.2 / 17.0 | 1.70 | 0.27 | 2.3 | 0.26 |
| first | one call | 13,000 | 15 | 12,222 | 0 | 130 / 2,298 | 130 / 2,298 | 3.0 / 11.0 | 1.34 | 0.37 | 2.4 | 0.16 |
| first | one call | 16,000 | 15 | 11,916 | 0 | 302 / 11,772 | 302 / 11,772 | 3.0 / 13.5 | 1.34 | 0.48 | 2.4 | 0.11 |
| no ticks 1 | two steps, warming | 3,000 | 20 | 3,015 | 0 | 9.1 / 26.6 | 21.2 / 43.3 | 2.2 / 6.3 | 3.77 | 0.53 | 6.3 | 1.00 |
| no ticks 1 | two steps | 2,000 | 12 | 2,016 | 0 | 7.6 / 16.5 | 17.6 / 30.2 | 2.1 / 6.2 | 4.36 | 0.62 | 8.3 | 0.95 |
| no ticks 1 | two steps | 4,000 | 12 | 3,988 | 0 | 11.8 / 45.5 | 26.9 / 66.6 | 2.3 / 7.8 | 3.37 | 0.33 | 5.2 | 1.12 |
| no ticks 1 | one call | 4,000 | 12 | 3,992 | 0 | 10.2 / 32.1 | 10.2 / 32.1 | 2.2 / 6.3 | 3.10 | 0.38 | 3.4 | 1.10 |
| ticks | two steps, warming | 3,000 | 20 | 3,000 | 0 | 7.6 / 20.0 | 17.8 / 33.3 | 2.2 / 6.0 | 3.49 | 0.47 | 6.4 | 1.01 |
| ticks | two steps | 2,000 | 12 | 2,005 | 0 | 8.0 / 18.1 | 18.4 / 32.1 | 2.2 / 6.7 | 4.77 | 0.70 | 8.1 | 0.94 |
| ticks | two steps | 4,000 | 12 | 3,990 | 0 | 11.4 / 37.9 | 26.4 / 58.5 | 2.2 / 6.5 | 3.39 | 0.56 | 5.1 | 1.09 |
| ticks | one call | 4,000 | 12 | 3,992 | 0 | 9.8 / 29.6 | 9.8 / 29.6 | 2.1 / 6.2 | 3.10 | 0.51 | 3.3 | 1.07 |
| no ticks 2 | two steps, warming | 3,000 | 20 | 2,988 | 0 | 10.0 / 21.9 | 22.6 / 39.1 | 2.5 / 6.9 | 3.83 | 0.76 | 6.4 | 1.00 |
| no ticks 2 | two steps | 2,000 | 12 | 1,997 | 0 | 8.2 / 16.6 | 18.6 / 30.2 | 2.3 / 6.6 | 4.82 | 0.61 | 8.4 | 0.93 |
| no ticks 2 | two steps | 4,000 | 12 | 3,980 | 0 | 11.8 / 36.8 | 26.9 / 55.9 | 2.2 / 7.3 | 3.41 | 0.33 | 5.2 | 1.09 |
| no ticks 2 | one call | 4,000 | 12 | 3,992 | 0 | 12.1 / 39.2 | 12.1 / 39.2 | 2.3 / 6.5 | 3.33 | 0.52 | 3.2 | 1.08 |
| short gaps | two steps, warming | 3,000 | 20 | 3,000 | 0 | 10.4 / 25.0 | 23.0 / 42.2 | 2.6 / 7.2 | 3.81 | 0.93 | 7.2 | 0.99 |
| short gaps | two steps | 2,000 | 12 | 2,005 | 0 | 8.4 / 18.0 | 18.4 / 30.9 | 2.3 / 7.6 | 5.04 | 0.74 | 9.6 | 1.05 |
| short gaps | two steps | 4,000 | 12 | 3,977 | 0 | 9.7 / 28.5 | 21.6 / 45.5 | 2.0 / 4.8 | 3.25 | 0.26 | 6.3 | 1.07 |
| short gaps | one call | 4,000 | 12 | 4,011 | 0 | 8.5 / 30.0 | 8.5 / 30.0 | 1.9 / 6.1 | 3.06 | 0.26 | 4.1 | 1.06 |
| short gaps | two steps | 1,000 | 12 | 989 | 0 | 5.9 / 9.1 | 12.6 / 17.2 | 1.9 / 3.9 | 6.04 | 0.16 | 13.2 | 0.62 |
| short gaps | two steps | 500 | 12 | 496 | 0 | 4.9 / 7.6 | 10.6 / 14.4 | 1.9 / 3.3 | 6.47 | 0.07 | 15.4 | 1.18 |

In two steps, the run with ticks cost about the same as the two without. Short gaps sent a fifth more packets. Their lower latency at 4,000 a second came with a quicker round trip, so one run shows nothing, and we kept the defaults.

## From 3 to 9 to 27

These runs had the server code of `2399f759`, and 300 tables for each server. The three clusters of three ran at once, on the machines that had just been the cluster of nine.

| run | kind | offered | seconds | answered | missed | commit | whole write | round trip | CPU | stolen | packets | compacted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 3, A | one call, warming | 3,000 | 10 | 2,969 | 0 | 5.3 / 9.2 | 5.3 / 9.2 | 1.7 / 3.6 | 2.36 | 0.17 | 4.5 | 0.92 |
| 3, A | two steps, warming | 3,000 | 15 | 3,000 | 0 | 6.1 / 12.2 | 14.0 / 23.1 | 1.8 / 4.2 | 3.40 | 0.27 | 7.3 | 0.96 |
| 3, A | two steps | 1,000 | 12 | 1,004 | 0 | 5.2 / 9.4 | 11.7 / 17.7 | 1.8 / 3.7 | 5.39 | 0.34 | 12.1 | 0.97 |
| 3, A | two steps | 1,500 | 12 | 1,505 | 0 | 5.1 / 9.7 | 11.7 / 18.8 | 1.7 / 3.5 | 4.40 | 0.29 | 10.5 | 0.89 |
| 3, A | two steps | 2,000 | 12 | 2,004 | 0 | 5.2 / 9.4 | 11.9 / 18.1 | 1.7 / 3.4 | 3.72 | 0.26 | 9.4 | 0.92 |
| 3, A | two steps | 3,000 | 12 | 2,989 | 0 | 7.1 / 20.9 | 17.8 / 36.5 | 2.1 / 8.1 | 3.41 | 1.24 | 7.0 | 0.94 |
| 3, A | one call | 2,000 | 12 | 1,994 | 0 | 6.5 / 15.7 | 6.5 / 15.7 | 2.0 / 4.9 | 3.11 | 1.23 | 5.4 | 0.94 |
| 3, A | one call | 3,000 | 12 | 3,023 | 0 | 7.5 / 23.2 | 7.5 / 23.2 | 2.0 / 6.1 | 2.93 | 1.11 | 4.7 | 0.92 |
| 3, A | one call | 4,000 | 12 | 3,979 | 0 | 7.4 / 22.2 | 7.4 / 22.2 | 2.2 / 6.9 | 2.41 | 1.28 | 3.9 | 0.98 |
| 3, A | two steps | 4,000 | 15 | 3,971 | 0 | 8.6 / 23.8 | 21.1 / 42.3 | 3.0 / 8.6 | 2.59 | 1.39 | 5.9 | 0.98 |
| 3, A | two steps | 6,000 | 15 | 5,960 | 0 | 12.7 / 47.9 | 32.4 / 79.1 | 4.5 / 14.9 | 2.17 | 1.40 | 4.3 | 0.95 |
| 3, A | two steps | 8,000 | 15 | 8,000 | 0 | 16.3 / 74.6 | 40.4 / 124 | 3.8 / 16.7 | 1.78 | 0.84 | 3.7 | 0.75 |
| 3, A | one call | 7,000 | 15 | 6,978 | 0 | 11.5 / 57.1 | 11.5 / 57.1 | 2.6 / 9.6 | 1.78 | 1.01 | 2.7 | 0.82 |
| 3, A | one call | 10,000 | 15 | 9,827 | 0 | 25.9 / 321 | 25.9 / 321 | 3.9 / 11.6 | 1.48 | 1.04 | 2.1 | 0.42 |
| 3, A | one call | 13,000 | 15 | 12,924 | 0 | 47.0 / 518 | 47.0 / 518 | 3.5 / 11.5 | 1.21 | 0.74 | 2.2 | 0.27 |
| 3, A | two steps | 10,000 | 15 | 9,940 | 0 | 20.9 / 132 | 52.8 / 249 | 2.8 / 9.5 | 1.46 | 0.97 | 3.6 | 0.66 |
| 3, B | one call, warming | 3,000 | 10 | 2,989 | 0 | 5.1 / 9.7 | 5.1 / 9.7 | 1.7 / 4.5 | 2.30 | 0.17 | 4.4 | 0.82 |
| 3, B | two steps, warming | 3,000 | 15 | 2,994 | 0 | 5.6 / 13.2 | 13.6 / 23.5 | 2.1 / 5.9 | 3.38 | 0.15 | 7.4 | 1.03 |
| 3, B | two steps | 1,000 | 12 | 999 | 0 | 4.7 / 9.5 | 11.1 / 17.4 | 2.0 / 3.7 | 4.85 | 0.12 | 11.9 | 0.83 |
| 3, B | two steps | 1,500 | 12 | 1,501 | 0 | 4.7 / 9.6 | 11.2 / 18.3 | 2.0 / 4.2 | 4.41 | 0.09 | 10.5 | 0.91 |
| 3, B | two steps | 2,000 | 12 | 2,005 | 0 | 5.3 / 9.8 | 12.3 / 18.6 | 2.1 / 4.2 | 3.97 | 0.10 | 9.4 | 0.93 |
| 3, B | two steps | 3,000 | 12 | 2,999 | 0 | 5.7 / 11.1 | 13.4 / 21.2 | 2.2 / 6.6 | 3.29 | 0.04 | 7.6 | 0.88 |
| 3, B | one call | 2,000 | 12 | 2,035 | 0 | 5.5 / 9.5 | 5.5 / 9.5 | 2.0 / 4.1 | 3.08 | 0.04 | 5.5 | 0.99 |
| 3, B | one call | 3,000 | 12 | 3,015 | 0 | 6.3 / 14.5 | 6.3 / 14.5 | 1.9 / 5.6 | 3.02 | 0.10 | 5.0 | 0.98 |
| 3, B | one call | 4,000 | 12 | 4,003 | 0 | 5.1 / 11.7 | 5.1 / 11.7 | 1.6 / 4.0 | 2.11 | 0.26 | 4.3 | 0.96 |
| 3, B | two steps | 4,000 | 15 | 3,992 | 0 | 5.7 / 15.4 | 13.5 / 30.5 | 1.7 / 3.9 | 2.65 | 0.21 | 6.4 | 1.01 |
| 3, B | two steps | 6,000 | 15 | 5,994 | 0 | 7.1 / 28.8 | 17.7 / 43.8 | 1.7 / 5.6 | 2.11 | 0.27 | 4.8 | 0.99 |
| 3, B | two steps | 8,000 | 15 | 7,996 | 0 | 11.1 / 73.8 | 28.8 / 112 | 2.1 / 7.0 | 1.82 | 0.18 | 3.9 | 0.84 |
| 3, B | one call | 7,000 | 15 | 7,018 | 0 | 8.3 / 41.2 | 8.3 / 41.2 | 1.6 / 7.3 | 1.84 | 0.16 | 2.9 | 0.88 |
| 3, B | one call | 10,000 | 15 | 9,981 | 0 | 14.8 / 110 | 14.8 / 110 | 1.7 / 8.2 | 1.51 | 0.09 | 2.2 | 0.59 |
| 3, B | one call | 13,000 | 15 | 12,839 | 0 | 21.0 / 202 | 21.0 / 202 | 1.9 / 8.0 | 1.20 | 0.21 | 2.0 | 0.34 |
| 3, B | two steps | 10,000 | 15 | 10,024 | 0 | 13.6 / 60.8 | 31.2 / 94.4 | 2.4 / 8.9 | 1.43 | 0.11 | 3.5 | 0.78 |
| 3, C | one call, warming | 3,000 | 10 | 2,991 | 0 | 5.4 / 11.9 | 5.4 / 11.9 | 1.6 / 4.3 | 2.29 | 0.43 | 4.5 | 0.94 |
| 3, C | two steps, warming | 3,000 | 15 | 2,986 | 0 | 6.6 / 27.5 | 18.8 / 43.6 | 2.1 / 8.4 | 3.31 | 1.29 | 6.6 | 0.90 |
| 3, C | two steps | 1,000 | 12 | 998 | 0 | 6.6 / 52.4 | 22.0 / 87.1 | 2.0 / 22.7 | 6.04 | 3.57 | 10.4 | 1.08 |
| 3, C | two steps | 1,500 | 12 | 1,482 | 0 | 5.7 / 57.4 | 22.2 / 110 | 1.8 / 18.9 | 4.46 | 3.15 | 8.6 | 0.92 |
| 3, C | two steps | 2,000 | 12 | 2,002 | 0 | 5.9 / 44.3 | 21.4 / 70.0 | 1.8 / 17.5 | 3.69 | 2.91 | 7.7 | 0.92 |
| 3, C | two steps | 3,000 | 12 | 3,022 | 0 | 8.0 / 58.0 | 26.2 / 88.1 | 2.3 / 11.0 | 3.26 | 2.56 | 6.0 | 0.77 |
| 3, C | one call | 2,000 | 12 | 1,978 | 0 | 6.8 / 27.0 | 6.8 / 27.0 | 2.0 / 8.7 | 3.36 | 2.09 | 5.1 | 0.97 |
| 3, C | one call | 3,000 | 12 | 3,013 | 0 | 7.9 / 39.5 | 7.9 / 39.5 | 2.0 / 7.8 | 3.24 | 1.91 | 4.3 | 0.90 |
| 3, C | one call | 4,000 | 12 | 3,956 | 0 | 8.2 / 35.0 | 8.2 / 35.0 | 2.1 / 9.3 | 2.62 | 1.62 | 3.6 | 0.88 |
| 3, C | two steps | 4,000 | 15 | 3,998 | 0 | 11.2 / 30.1 | 26.8 / 52.0 | 2.7 / 9.8 | 2.85 | 1.60 | 5.4 | 0.92 |
| 3, C | two steps | 6,000 | 15 | 5,965 | 0 | 13.7 / 44.0 | 33.7 / 71.2 | 2.9 / 8.3 | 2.26 | 1.03 | 4.1 | 0.86 |
| 3, C | two steps | 8,000 | 15 | 7,940 | 0 | 18.4 / 76.5 | 45.4 / 141 | 2.7 / 10.9 | 1.86 | 0.55 | 3.7 | 0.65 |
| 3, C | one call | 7,000 | 15 | 6,961 | 0 | 10.0 / 38.5 | 10.0 / 38.5 | 2.1 / 7.6 | 1.83 | 0.56 | 2.7 | 0.79 |
| 3, C | one call | 10,000 | 15 | 9,943 | 0 | 15.0 / 112 | 15.0 / 112 | 2.0 / 9.1 | 1.48 | 0.29 | 2.2 | 0.58 |
| 3, C | one call | 13,000 | 15 | 12,286 | 0 | 22.0 / 3,264 | 22.0 / 3,264 | 2.1 / 12.0 | 1.22 | 0.31 | 2.0 | 0.31 |
| 3, C | two steps | 10,000 | 15 | 9,978 | 0 | 16.1 / 83.3 | 36.8 / 144 | 2.9 / 7.7 | 1.47 | 0.21 | 3.5 | 0.75 |
| 9 | one call, warming | 9,000 | 10 | 9,035 | 0 | 6.0 / 12.7 | 6.0 / 12.7 | 2.1 / 5.5 | 2.54 | 0.99 | 5.5 | 1.02 |
| 9 | two steps, warming | 9,000 | 15 | 9,009 | 0 | 7.1 / 17.7 | 16.6 / 30.0 | 2.2 / 6.2 | 3.37 | 1.44 | 8.3 | 0.88 |
| 9 | two steps | 3,000 | 12 | 2,980 | 0 | 5.4 / 11.0 | 12.0 / 21.1 | 2.0 / 5.8 | 5.62 | 0.75 | 13.6 | 1.00 |
| 9 | two steps | 4,500 | 12 | 4,469 | 0 | 5.4 / 11.8 | 12.5 / 21.7 | 2.1 / 5.8 | 4.42 | 0.85 | 11.9 | 1.01 |
| 9 | two steps | 6,000 | 12 | 5,994 | 0 | 5.9 / 13.8 | 13.7 / 25.8 | 2.2 / 7.2 | 4.16 | 0.72 | 10.7 | 0.92 |
| 9 | two steps | 9,000 | 12 | 8,964 | 0 | 7.4 / 19.6 | 17.4 / 34.4 | 2.6 / 8.8 | 3.28 | 1.60 | 8.7 | 0.82 |
| 9 | two steps | 3,000 | 12 | 2,990 | 0 | 5.7 / 13.7 | 13.2 / 24.0 | 2.2 / 6.8 | 5.64 | 1.99 | 14.0 | 0.97 |
| 9 | two steps | 4,500 | 12 | 4,469 | 0 | 6.0 / 13.7 | 13.9 / 25.0 | 2.2 / 6.8 | 4.64 | 1.93 | 12.2 | 0.97 |
| 9 | two steps | 6,000 | 12 | 5,998 | 0 | 6.2 / 14.8 | 14.5 / 26.3 | 2.2 / 7.7 | 4.00 | 1.74 | 10.8 | 0.87 |
| 9 | two steps | 9,000 | 12 | 8,950 | 0 | 8.1 / 20.3 | 18.8 / 37.8 | 2.8 / 10.0 | 3.50 | 1.70 | 8.8 | 0.87 |
| 9 | two steps | 3,000 | 12 | 2,971 | 0 | 6.0 / 17.2 | 14.1 / 28.2 | 2.4 / 7.2 | 5.55 | 2.54 | 14.1 | 0.96 |
| 9 | two steps | 4,500 | 12 | 4,500 | 0 | 6.1 / 15.9 | 14.5 / 26.8 | 2.5 / 7.9 | 4.48 | 2.24 | 12.2 | 0.92 |
| 9 | two steps | 6,000 | 12 | 6,022 | 0 | 6.1 / 16.4 | 14.7 / 27.4 | 2.2 / 6.4 | 4.07 | 1.94 | 10.8 | 0.83 |
| 9 | two steps | 9,000 | 12 | 8,975 | 0 | 6.6 / 20.3 | 16.0 / 33.2 | 2.2 / 8.8 | 3.37 | 1.71 | 8.9 | 0.91 |
| 9 | one call | 6,000 | 12 | 5,980 | 0 | 5.6 / 15.1 | 5.6 / 15.1 | 1.8 / 6.3 | 3.87 | 1.36 | 7.3 | 1.00 |
| 9 | one call | 9,000 | 12 | 8,997 | 0 | 7.0 / 20.8 | 7.0 / 20.8 | 2.0 / 6.0 | 3.54 | 1.03 | 6.4 | 0.90 |
| 9 | one call | 12,000 | 12 | 11,960 | 0 | 6.4 / 16.3 | 6.4 / 16.3 | 2.0 / 6.5 | 2.43 | 1.11 | 5.5 | 0.96 |
| 9 | one call | 6,000 | 12 | 5,961 | 0 | 5.4 / 10.4 | 5.4 / 10.4 | 1.9 / 4.4 | 3.27 | 0.68 | 7.1 | 0.94 |
| 9 | one call | 9,000 | 12 | 9,022 | 0 | 6.0 / 14.7 | 6.0 / 14.7 | 1.9 / 6.1 | 2.92 | 1.02 | 6.6 | 0.91 |
| 9 | one call | 12,000 | 12 | 11,972 | 0 | 6.6 / 17.0 | 6.6 / 17.0 | 2.1 / 5.9 | 2.56 | 0.96 | 5.5 | 0.90 |
| 9 | one call | 6,000 | 12 | 6,010 | 0 | 5.9 / 15.0 | 5.9 / 15.0 | 2.1 / 5.6 | 3.45 | 0.92 | 7.2 | 0.98 |
| 9 | one call | 9,000 | 12 | 8,994 | 0 | 6.3 / 14.4 | 6.3 / 14.4 | 2.0 / 4.6 | 2.94 | 1.27 | 6.5 | 0.88 |
| 9 | one call | 12,000 | 12 | 11,988 | 0 | 6.8 / 18.0 | 6.8 / 18.0 | 2.0 / 5.3 | 2.43 | 1.50 | 5.3 | 0.84 |
| 9 | two steps | 12,000 | 15 | 11,962 | 0 | 7.4 / 24.8 | 17.9 / 40.4 | 2.2 / 7.7 | 2.78 | 1.22 | 7.5 | 0.79 |
| 9 | two steps | 18,000 | 15 | 17,969 | 0 | 10.7 / 53.2 | 26.0 / 80.4 | 2.6 / 11.4 | 2.06 | 0.99 | 5.7 | 0.69 |
| 9 | two steps | 24,000 | 15 | 23,867 | 0 | 17.4 / 146 | 45.3 / 325 | 2.9 / 15.5 | 1.74 | 0.72 | 4.7 | 0.40 |
| 9 | one call | 21,000 | 15 | 20,968 | 0 | 10.9 / 63.2 | 10.9 / 63.2 | 2.1 / 7.4 | 1.82 | 0.60 | 3.8 | 0.75 |
| 9 | one call | 30,000 | 15 | 29,634 | 0 | 19.0 / 547 | 19.0 / 547 | 2.1 / 10.2 | 1.40 | 0.58 | 2.9 | 0.27 |
| 9 | one call | 39,000 | 15 | 38,773 | 0 | 21.3 / 596 | 21.3 / 596 | 2.2 / 9.0 | 1.09 | 0.39 | 2.5 | 0.25 |
| 9 | two steps | 30,000 | 15 | 29,625 | 0 | 16.3 / 353 | 39.9 / 640 | 2.9 / 10.1 | 1.37 | 0.35 | 4.3 | 0.50 |
| 27 | one call, warming | 27,000 | 10 | 26,904 | 0 | 6.0 / 17.9 | 6.0 / 17.9 | 2.0 / 5.7 | 2.79 | 2.87 | 7.2 | 1.07 |
| 27 | two steps, warming | 27,000 | 15 | 26,888 | 0 | 6.8 / 20.7 | 16.3 / 34.3 | 2.1 / 6.6 | 3.39 | 2.00 | 10.2 | 0.88 |
| 27 | two steps | 9,000 | 12 | 8,968 | 0 | 5.2 / 12.6 | 11.9 / 22.0 | 1.9 / 5.7 | 6.13 | 2.38 | 17.5 | 0.99 |
| 27 | two steps | 13,500 | 12 | 13,547 | 0 | 5.5 / 13.8 | 12.6 / 24.2 | 2.0 / 6.8 | 4.64 | 2.46 | 15.0 | 0.99 |
| 27 | two steps | 18,000 | 12 | 17,928 | 0 | 6.0 / 15.9 | 14.1 / 26.8 | 2.0 / 6.1 | 4.19 | 2.95 | 13.3 | 0.86 |
| 27 | two steps | 27,000 | 12 | 26,936 | 0 | 7.2 / 22.1 | 17.1 / 35.4 | 2.1 / 7.8 | 3.40 | 2.44 | 10.8 | 0.83 |
| 27 | one call | 18,000 | 12 | 18,062 | 0 | 5.7 / 13.8 | 5.7 / 13.8 | 1.9 / 5.8 | 3.32 | 3.18 | 9.4 | 1.02 |
| 27 | one call | 27,000 | 12 | 26,925 | 0 | 7.1 / 20.6 | 7.1 / 20.6 | 2.1 / 7.8 | 3.25 | 2.53 | 8.0 | 0.92 |
| 27 | one call | 36,000 | 12 | 35,947 | 0 | 6.9 / 21.7 | 6.9 / 21.7 | 2.1 / 6.1 | 2.42 | 2.94 | 6.5 | 0.99 |
| 27 | two steps | 36,000 | 15 | 35,850 | 0 | 9.2 / 47.2 | 22.8 / 79.3 | 2.3 / 13.0 | 3.01 | 2.53 | 8.4 | 0.86 |
| 27 | two steps | 54,000 | 15 | 53,481 | 0 | 15.5 / 96.1 | 41.8 / 165 | 2.8 / 11.8 | 2.25 | 1.77 | 6.6 | 0.69 |
| 27 | one call | 63,000 | 15 | 62,649 | 0 | 12.9 / 100 | 12.9 / 100 | 2.2 / 7.7 | 1.84 | 1.93 | 4.5 | 0.71 |
| 27 | one call | 100,000 | 15 | 90,638 | 0 | 104 / 3,172 | 104 / 3,172 | 2.8 / 15.1 | 1.44 | 3.78 | 3.5 | 0.20 |
| 27 | two steps | 100,000 | 15 | 79,426 | 0 | 56.8 / 420 | 327 / 6,894 | 6.4 / 37.3 | 1.48 | 4.15 | 5.3 | 0.22 |

**The work grows linearly.** At 2,000 two-step writes a second for every three servers, a write cost 3.7 to 4.0 ms on three, 4.0 to 4.2 on nine, and 4.2 on 27. Packets do grow, from about 9 to 11 and 13 a write.
We suspect the heartbeats and usage reports that go from all nodes to all, but did not count them apart.

**The tail does not.** A two-step write waits for four round trips, so even a lightly loaded cluster has a p99 of 17 ms here, and a few more milliseconds halve the rate at 25 ms.
Those milliseconds follow the hosts. Cluster C lost up to 3.6 cores and met the limit at no rate in two steps, and a larger cluster nearly always has such a machine. None was slow enough at these rates to give up its leaderships.

The summary leaves out the warming steps, in which A met the limit at 3,000 a second in two steps, and C did in one call.

Our steps were coarse. Interpolating the logarithm of p99 between them puts the limit in one call at about 4,400 (A) and 5,800 (B) on three servers, 14,600 on nine and 38,500 on 27.
Against the mean of A and B, that is 0.96 and 0.84 times linear.

Above about 1,300 writes a second for each server, compaction begins to fall behind, since it yields to commits. The highest rates therefore cannot last.

## `peak`

The first four rows are steps on one cluster, of `3ec78c86` without the ticks. [The planner had shuffled its shards](placement.md#shares-were-wrong-for-replicas), which is the one bug that these runs found.
The other rows have the fix, with which the cluster of nine copied no shard. Each of them ran on other machines, so they do not show what the fix gained in speed.

| run | kind | offered | seconds | answered | missed | commit | whole write | round trip | CPU | stolen | packets | compacted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 9 | two steps | 10,000 | 40 | 10,006 | 0 | 6.4 / 22.2 | 15.7 / 36.1 | 2.0 / 6.1 | 3.04 | 0.87 | 8.8 | 0.53 |
| 9 | two steps | 10,000 | 40 | 9,982 | 0 | 6.3 / 18.1 | 15.3 / 30.4 | 2.0 / 5.5 | 2.95 | 0.81 | 8.8 | 0.07 |
| 9 | two steps | 10,000 | 40 | 9,986 | 0 | 7.3 / 21.6 | 17.4 / 37.6 | 2.1 / 6.9 | 3.15 | 1.32 | 8.7 | 0.18 |
| 9 | one call | 10,000 | 30 | 10,023 | 0 | 6.8 / 17.9 | 6.8 / 17.9 | 2.1 / 6.3 | 2.57 | 2.81 | 5.8 | 0.24 |
| 9, long | two steps | 10,000 | 180 | 9,981 | 0 | 8.5 / 42.4 | 20.0 / 69.2 | 2.4 / 7.5 | 3.17 | 1.99 | 8.1 | 0.72 |
| 3, D | two steps | 10,000 | 90 | 9,380 | 18,487 | 38.0 / 30 s | 303 / 30 s | 2.5 / 19.7 | 1.80 | 0.18 | 4.6 | 0.67 |
| 3, E | two steps | 10,000 | 90 | 8,492 | 60,071 | 54.8 / 30 s | 447 / 30 s | 3.2 / 16.6 | 2.01 | 0.31 | 4.7 | 0.62 |
| 3, F | two steps | 10,000 | 90 | 8,877 | 48,607 | 61.8 / 30 s | 389 / 30 s | 11.8 / 113 | 1.97 | 0.10 | 4.6 | 0.31 |

The long run began with 2,351 tables still due for compaction after the seeding, and ended with 105. Its worst ten seconds were its first, with a p99 of 180 ms for whole writes.

On three servers, most misses were uploads that waited 30 s in the generator for a connection. The rest were commits whose 30 s keys had expired meanwhile. No server answered 429.

## `mixed` on nine servers

    ./tallyhouse bench mixed --steady --rate R --history-every 10

Each column is one run. The first was of `3ec78c86` without the ticks, with its shards shuffled, and began with a backlog of compaction from the seeding. The second has the fix.

| | 10,000 a second, for 60 s | 5,000 a second, for 120 s |
|---|---|---|
| native writes missed | 1,105 of 601,544 | none of 600,816 |
| commit | 43 / 368 | 10 / 70 |
| whole write | 213 / 7,479 | 25 / 152 |
| reading a head | 67 / 4,481 | 12 / 66 |
| listings missed | 717 of 11,031 | none, but their p99 was 9.4 s |
| readers' loads with their manifest lists, missed | 1,724 of 2,982 | 100 of 2,988 |
| engines' appends missed | 12,811 of 17,382 | 378 of 18,152 |
| tables due for compaction, at the start and the end | 4,667; 6,582 | 45; 48 |
| CPU for a native write, ms | 4.8 | 7.4 |
| cores used by the nodes; stolen | 48; 0.9 | 37; 0.5 |

`bench mixed` does not sample the bare round trip. In the next run on the first column's machines, it was 2.0 / 6.1 ms.

At half the load, 157 of the engines' misses were conflicts, 159 were refusals of a tenant that had had its share, and 62 got no reply. Servers had 4.5 to 6.2 cores busy, of which long work took about one.
Since cores were left, we suspect the share that long work gets, but we did not find the cause.

## Where the cores go

Each column is one server, in cores, from its threads' counters.

| threads | three servers, 1,000 a second | three servers, `peak` | nine servers, `mixed` |
|---|---|---|---|
| HTTP, both ports | 0.25 | 0.95 | 0.79 |
| applying, as leader and follower | 0.18 | 1.15 | 0.57 |
| the store's writer and relay | 0.32 | 0.62 | 0.49 |
| Raft | 0.19 | 0.20 | 0.25 |
| RocksDB's compactions | under 0.02 | 0.66 | 0.17 |
| the garbage collector | 0.03 | 0.71 | 0.69 |
| long work, such as merges and Iceberg's requests | 0.05 | 0.26 | 0.73 |
| **the whole node** | 1.3 | 6.0 | 5.1 |
| **the whole machine,** with tunnels and child processes | 1.9 | 7.1 | 6.6 |

The profile is flat, as on one machine, and we saw no default that was wrong for 8 cores. A node gets about 6 of its machine's cores, so `peak` on three needs a write to cost under 1.8 ms with all its compaction.
It cost 1.8 to 2.0 ms with a third to two thirds of it. A commit p99 of 15 ms came only while nodes used about 3.5 cores or fewer, which would take about 1.0 ms a write.
