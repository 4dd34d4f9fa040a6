# Descriptors that clients cannot take

## The problem

Each of the four ports bounded its own connections, and together they allowed more than most processes may open. A node with none left [lost its links](../bugs/link-never-dialled-again.md), and cannot open its files.

## Options

Only the last was built. The others were rejected by reading or by arithmetic.

| option | verdict |
|---|---|
| Refuse to start below some `ulimit` | It would stop nodes that work today. |
| Scale each port's bound to fit the limit | With 20,000 descriptors the PostgreSQL port would get about 1,000 connections, even while the others were empty. |
| Judge by the number of each accepted descriptor | Exact and free, but the JDK's sockets, which two ports use, do not show it. |
| Stop accepting at the limit | Whoever came first would lock out every other tenant, and the operator. |
| **One count for all ports, and close a connection of whoever holds most** | Chosen. |

The count is taken on the thread that accepts, since a flood outruns the threads behind it. The node's other descriptors are counted in `/proc` once in every 64th of the limit of accepts.
They include its own calls to itself, so no port needs a weight. An eighth of the limit stays free. Below three quarters of that, each newcomer closes two connections, and below half it is closed itself.

A request costs one more comparison, and one more look at the clock for its tenant's count of connections.
