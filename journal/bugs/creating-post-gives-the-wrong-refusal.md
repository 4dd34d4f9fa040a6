# A post with `create=true` gave the wrong refusal

## Who found it
An independent tester (a model), from reading the code.

## How it showed
A post that lost the race for its name twice got 404, which tells its sender to stop, although the winner could be its own copy. A keyed post to a view's
name got 410, which said that its events might be in a table that had been dropped.

## The cause
`CreatingPost` took every name that it could neither use nor take for a missing table.

## The fix
It looks for a view first, and answers 404 with that cause. Otherwise running out of tries is a 429, as it is elsewhere.

## The cost
One read of the name before either refusal.

## The tests
`RefusalsTest#aCreatingPostWhoseNameKeepsChangingHandsIsRefusedOnlyForNow`, whose rivals are other tables and not a copy, and
`FinalAnswersIT#aCreatingPostIsToldThatAViewHasItsName`. Both failed before the fix.
