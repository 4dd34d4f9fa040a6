# A commit that had landed was refused when it was rebuilt

## Who found it
An independent tester (a model), on the clients.

## How it showed
A Java writer crashed after its commit had landed. It rebuilt the commit with the same code and `withKey`, and was told `INVALID`, which means that it was not applied.

## The cause
The key's fingerprint hashed the body in the order of its text. The summary came from `Map.of`, whose order differs from one process to the next.

## The fix
The body is put in a canonical order first: fields by name, added and removed files by path, and statistics by column id. Sorting only the client's summary would have left
sets of files, and writers in other languages.

That changes the fingerprint of every commit. So before a keyed commit gets 400, its key is looked up once more with the former fingerprint, which a commit from before the upgrade has.

## The cost
A sorted copy of each keyed commit's body, and one more read before a keyed 400. Speed was not measured.

## The test
`RefusalsTest#aCommitThatIsRebuiltInAnotherOrderGetsItsFirstAnswer`, and `RefusalsTest#aCommitThatLandedBeforeTheUpgradeGetsItsFirstAnswer`.
