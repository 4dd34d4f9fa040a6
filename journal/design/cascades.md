# Dropping a namespace whole

## The problem

`DROP SCHEMA ... CASCADE` dropped one table after another. A late protection, a new table, a commit that a transaction had not seen, or a revoked credential stopped it halfway. The tables lie in different shards, and a drop cannot be taken back.

## The options

| option | verdict |
|---|---|
| record the order at home, and let a chore drop each table whatever it says | It loses a table whose owner was just told that it is protected. |
| bring the dropped ones back with `UNDROP` | They would have new UUIDs and no history. |
| get the tables' promises, and check the list of names only when deciding | Nothing durable would say which tables to release after a failure. |
| close the namespace first, then get the promises, then decide | Chosen. |

We built only the last, and have not timed it.

## The design

1. One command at home closes the namespace to new names and to renames. Its list of tables can then only shrink, so it also serves as the list of those to release.
2. Each table checks what its drop would check, and promises to refuse whatever would change that.
3. One command at home orders the drops or gives up, and keeps that answer under the request's key.
4. The request drops or releases the tables, and opens the name again. If it is silent for 30 s, the sweeper gives up an undecided cascade or finishes a decided one.

A copy of the request that wakes late must not drop a later namespace of that name. So it checks that its cascade still exists *after* each listing, and drops by UUID.

## What is left

A rebuild of the home shard can lose a cascade, so a promise ends after an hour. If an outage keeps an ordered cascade waiting for longer, and a table is then protected before the sweeper reaches it, that table and its namespaces stay.
Until an upgrade to level 7 is finalized, a cascade works as it did before.
