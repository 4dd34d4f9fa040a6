# The audit log

## The problem

Administrative acts and DDL need a record that survives failures, that a tenant can read, and that a tenant who creates
100,000 tables an hour cannot grow without end.

## Options

These were weighed, not measured.

| option | result |
|---|---|
| Lines in each node's log | lost with the node, and no tenant can read them |
| A table that ingest writes | an act can succeed while its event is lost, and the tenant could drop the table |
| An entry before each act, and its outcome after | misses nothing, but a create goes from four commands to six |
| **The act's own command writes the entry, where it is in the home shard; otherwise before and after** | no extra command for the frequent DDL |

A create, rename or drop is recorded when its name is settled, which happens once whoever does it: the request, a later
reader or the sweeper. The names' property test, which loses, delays and resends commands, now also counts the entries.

A tenant has two logs so that a flood of DDL cannot push out the creation of a credential.

## A wrong first attempt

Entries were keyed by number, and each new one deleted the one 10,000 before. The growth test failed: the last thousand of
100,000 creates wrote 16,000 keys, and the first thousand 15,000. Keying by number modulo 10,000 makes each entry overwrite
the oldest. The cost is constant, and RocksDB gets no tombstones.
