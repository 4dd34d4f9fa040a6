# After the upgrade, `commit --key` was refused although the commit had landed

## Who found it
An independent tester (a model), on the clients.

## How it showed
The `commit` of 0.2.0 ended in doubt, and had landed. The upgraded program, with the same key, got "already used for a different request".

## The cause
[Another fix](quoted-bounds-read-as-hex.md) made the client add `"hex-bounds": true` to every body. The former fingerprint hashed that field too,
so it never matched what the older client had sent.

## The fix
The former fingerprint leaves the field out.

## The cost
A commit that is about to get a 400 has its body copied once.

## The test
`RefusalsTest#aCommitThatLandedBeforeTheUpgradeGetsItsFirstAnswer`. Its case with a newer client failed before the fix.
