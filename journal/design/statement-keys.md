# The keys of SQL statements outlast a power cut

## The problem

An independent tester (a model) cut the power of all nodes for longer than `request-key.seconds`. Two of twelve SQL writers then failed with "may or may not have landed".
Each had saved its change and its key, but had not sent them. A shard refuses an unknown key that is old by wall time, since it may have forgotten it.
But it forgets by log time, which stands still while it is down, so it had forgotten nothing.

## Options

Only the last was built. The others were rejected by reasoning.

- **Send the change under a new key, or an undated one.** The worker cannot know that this is safe. The ledger may have been down for an hour while the table's shard ran and forgot a commit that had landed.
- **Keep these keys for longer.** That stores more rows, and a longer cut still fails.
- **Age every key by log time.** A shard would need a history of its two clocks, and clients would lose their documented 410.
- **Record the latest date among all forgotten keys.** Earlier releases recorded none, so a key that they forgot would look unused. A client with a fast clock would also move the date.
- **Record that date only for keys that are marked as a statement's.** An unknown key that is later than it has never been used, whatever the clocks or the settings did. No earlier release made such a key, so an upgrade needs no step.

## What was built

A statement's key is a UUIDv7 followed by `.tallyhouse-sql`. A table keeps the date in its row, and a home shard keeps one row for each tenant. A forgotten refusal moves the date too.
Otherwise a copy that had waited in a paused node could land after its statement had started over. A key that is not later than the date is judged by its age, as before.

The limit on a commit that never gets an answer also went by wall time, so after a cut of over 25 hours its first passing failure would have ended it. It now goes by log time.

## What is left

A change that 0.3.0 saved has a plain key, and still ends as unknown if the upgrade takes over an hour. After a cut of more than `orphan.grace-seconds`, a sweep may take a commit's files before it is resent, and the statement then fails.

## Tests

`LateRerunsIT#aChangeThatWasSavedHoursAgoLandsOnce` sends each kind of statement with an old key to a real node. `CommitRulesTest#aStatementsKeyLandsOnceAfterALongPowerCutAndAClientsIsTooOld`,
`#aStatementsKeyThatWasForgottenNeverLandsAgain` and `NameIdentityTest#aStatementsDropLandsAfterALongPowerCutButNotOnceItsKeyIsForgotten` cover both sides of the rule.
`FailedAttemptsTest#aPowerCutDoesNotUseUpACommitsTime` covers the limit.
