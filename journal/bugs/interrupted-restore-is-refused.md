# A restore that died in its last phase was refused when it was run again

**Found by** an independent tester (a model).

**How it showed.** The second run said that the cluster had tenants, and the operator never learned `access-as-of`.

**Cause.** The registry opens before the command ends, and nothing recorded that the command had not ended.

**Fix.** The registry's shard keeps the report until the command has printed it, and a run for the same backup goes on from there. Accepting every such run would have told someone who restores a month later that the cluster had gone back.

**What it costs.** One more command for each restore.

**Test.** `RestoreFaultsIT`.
