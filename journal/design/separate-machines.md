# Do more machines do more work?

## The questions

We wrote these down before borrowing any machine. On one machine all the nodes share the same cores, disk and clock, so adding nodes adds no capacity, and no run there can answer them.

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
