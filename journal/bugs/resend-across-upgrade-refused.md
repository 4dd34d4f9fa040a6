# A commit that had landed got 400 when it was resent after the upgrade

## Who found it
An independent tester (a model), on the change that made a commit's fingerprint independent of its order.

## How it showed
A keyed commit with a `schema-id` landed on 0.2.0. A post added a column, and the cluster was upgraded. The same bytes then got "already used for a different request",
which tells a writer that its commit did not land.

## The cause
The key was kept under the former fingerprint, which the gateway tried only if the commit's own refusal was a 400. A stale `schema-id` is a 409. The 400 came
a step later, when the attempt to keep that refusal met the key, and nothing looked at it.

## The fix
The former fingerprint is tried last, whenever the answer is about to be a 400, whichever step gave it.

## What it cost
Nothing: a refused commit makes the same calls in another order.

## The test
`RefusalsTest#aCommitThatLandedBeforeTheUpgradeGetsItsFirstAnswer`. Its case with a stale `schema-id` failed before the fix.
