# The Java client reported an unknown outcome that it could have learned

## Who found it
`CommitsIT#aDroppedNameCanBeReusedAndItsOldWriterIsRefused`, which got `UNKNOWN` in place of a 404 in two of four runs on a very busy machine.

## How it showed
A commit to a dropped table was reported as "may or may not have been applied". In the one failed run whose logs were read, no node failed and no leader changed meanwhile.

## The cause
After half a second of silence the client sends a second copy. A 404 for one copy says nothing of the other, so the client gave up at once, although the other's
answer was on its way. That answer could even be a success. Scripted nodes show this every time. That it is what failed the test is an inference, since the test did not
print the message.

## The fix
After such a refusal the client sends no more copies, and waits for those that are open. It reports a success if one lands, the refusal if none was applied, and
`UNKNOWN` only if one ends in doubt or the call's time runs out.

## What it cost
If the other copy is in a paused node, `UNKNOWN` comes at the call's deadline, 30 seconds by default, and not at once.

## The test
`RestTest#aRefusalWaitsForTheAnswerToASlowAttempt` and `RestTest#aSlowSuccessCountsAfterItsResendWasRefused`. Both failed before the fix.
