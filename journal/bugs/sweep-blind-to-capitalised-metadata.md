# The sweep skipped every stray behind a proxy that capitalises headers

**Found by** an independent tester (a model).

**How it showed.** A stray copy stayed, and `store_bucket_strays_kept` was 0.

**Cause.** The SDK keeps the case of a metadata name, so the object's key was not found, and the sweep passed over such a copy in silence.

**Fix.** The name is matched in any case, and a copy without a key is counted as kept.

**What it costs.** Nothing.

**Test.** `BucketTest#aSweepTakesOnlyThisClustersStrays` covers the count. `BucketClientTest#metadataIsFoundThoughAProxyCapitalisesItsNames` covers the case of the name, and fails with the fix taken out.
