# Old commands, new state machines

## The problem

A replica's rows have no log of their own. After a crash they are at some earlier entry, and even clean stops leave each replica at
another. An upgrade therefore applies some entries with the old code on one node, and with the new code on the next.

We had noted only that due times might differ, which seemed harmless. Reading the changes since 0.1.0 showed worse. A commit now records
its table's last edit, and a create remembers its key. Both decide later commands, so one replica could refuse a commit that the others apply.
`ReleasedClusterIT` starts from three real directories of 0.1.0, and without the rule below the table's row differed between them.

## Options

| option | why not, or why |
|---|---|
| Tell operators to stop cleanly | Nodes never stop at one entry, since maintenance keeps committing. And a crash before the upgrade is no fault of theirs. |
| Keep each old behaviour behind a field of the command, and test with a recorded log | It needs no copy. But every later change must remember it, the old code can never go, and a recording covers only what it happened to do. |
| Follow the first leader's rows | A follower may have stored more than that leader has applied. Its log then no longer continues the copy, and it would rejoin as a new member. Two such followers are a lost majority. |
| Rebuild each group, without moving its ids | It changes the members, and keeps the replaced rows on disk. |
| Before Raft runs, keep the rows that have applied the most, and copy them | Chosen. It knows nothing of the state machines, and uses the copy that a lagging replica makes anyway. |

The choice needs every voter. With majorities, A and B could choose A while B and C choose C, and a third kind of vote was not worth it for
an upgrade that needs all nodes stopped anyway.

## What it costs

Two of three replicas copy their rows once, and each group is down until the first has. We did not time that on a large catalog; one
group of 2 GB has been copied in 29 s. Replicas that stopped at the very same entry could skip the copy, but a stop hands over leadership
and so writes more entries, and we did not build a path that would seldom run.

The rule makes replicas agree with each other. It cannot make the new code agree with an answer that the old code gave, so a new reason to
refuse a command must still depend on something that old commands lack.
