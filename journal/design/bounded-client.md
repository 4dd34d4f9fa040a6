# A client that does not make its own load

## The problem

The Java client [copied every slow call](../bugs/client-copied-every-slow-call.md). It must still leave a dead node within 500 ms, whatever else is going on.

## Options

| option | verdict |
|---|---|
| One bound of 256 on all calls | Not built. By reading, 256 waits for queries, or calls to one shard without a leader, would keep every commit out. |
| A bound for each node | Not built. A call that waited for a dead node's place would have to move queues, and calls that await an election fill the living nodes' places anyway. |
| **256 quick places and 1,024 slow ones** | Chosen. A call has a place only while an attempt is open, and its silence counts from then. A quick call that stalls moves to a slow place if one is free. |
| One budget for all copies | Not built. A node's death needs hundreds of copies at once. |
| **A budget of one copy for ten successes, except to leave a silent node for a well one** | Chosen. A call makes at most one such free copy for each node. |
| The same places within a node | Not built. Tenants would share one queue ahead of the node's fair ones, and a query's calls would wait behind the calls that await it. Sessions bound those calls, and a node sends itself no copy. |

A small loser gets two seconds to finish, which keeps its connection. A large one is still cancelled, since its bytes cost more than a connection.

## Result

One client uploaded objects of 1 KB in a closed loop, first from 64 threads and then from 6,000, for windows of 10 s. Both releases' clients used the same three nodes, in the order shown.
All shared ten cores of a machine whose load was over 100, so only the change within a row means much. We did not time the bounds apart.

| client | uploads a second, 64 threads | 6,000 threads, three windows | failed | most descriptors |
|---|---|---|---|---|
| bounded | 1,948 | 1,890; 2,548; 2,849 | 0 | 1,231 |
| 0.6.0 | 2,269 | 289; 493; 1,127 | 1,403 | 20,000, which is all |
| bounded | 3,463 | 3,179; 4,228; 6,382 | 0 | 1,204 |

The 4,000 PostgreSQL sessions got 2,676 answers in 80 s and no error, and their node had at most 12,567 descriptors. With 0.6.0 they got no answer and 7,503 errors.
We have not run `bench incident` at 5,000 writes a second without its cap.
