# A node with a role did not start during an outage

**Found by** an independent tester (a model).

**How it showed.** A node with a web identity restarted while the token service answered 503, and exited with "Unable to load credentials". With plain keys it warns and starts.

**Cause.** The SDK's chain of providers keeps only their messages, so the check at the start found no sign of an outage among the causes.

**Fix.** If a web identity, a profile with a role or a container's endpoint is what the chain would choose, its provider is used directly. That also keeps the SDK from going on to the machine's own role. Only the web identity was run.

**What remains.** A machine's own role is named nowhere, so its outage still looks like missing keys.

**Test.** `BucketClientTest#anOutageOfTheTokenServiceIsNoWrongSetting`.
