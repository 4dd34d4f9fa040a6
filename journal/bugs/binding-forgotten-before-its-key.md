# A late resend from a fast clock was applied again

## Who found it
An independent tester (a model), checking a record of clients' requests.

## How it showed
A client's clock was ahead by more than a tenth of a key's life, and a copy came after 1.1 lifetimes, before its UUIDv7 looked too old.
A post with `create=true` made its dropped table again, a restore rolled back the name's next table, and an `INSERT` ran twice.

## The cause
Tables and home shards keep a dated key until it would be refused. But a binding's key was a hash, which carries no date, and the ledger of queries never asked.

## The fix
A binding's key ends with the client's key if that is a UUIDv7, and the chore that forgets it reads the date there. Only forgetting reads it: a binding
that refused old keys would deny a resent post the first answer that its table still has. The ledger waits too, except under a beat that an
older release logged, since that log may go on to accept the key again.

## The cost
A binding's key is 37 bytes longer. Rows from a fast clock stay for up to a day more.

## The tests
`RefusalsTest#aLateRestoreFromAFastClockSparesTheNamesNextTable` and `QueryLedgerTest#aQueryFromAFastClockIsKeptUntilItsKeyWouldBeRefused`. Both failed before the fix.
