# One tenant's hung provider stopped others' sign-ins

**Fixed.** An independent tester (a model) found it.

**How it showed.** A provider took connections and answered nothing, while 400 people tried to sign in. Another tenant's sign-ins by secret timed out, or got 429.

**Cause.** Each sign-in waited for the fetch of the keys, in the 16 queues that all sign-ins share.

**Fix.** Keys are fetched on a thread of their own. Four sign-ins may wait for a fetch to its end. The others wait only for its first two seconds, and not at all if the last fetch failed. Keys that the node still has go on working meanwhile.
Refusing all at once, as the tester suggested, would have failed the first sign-in after every start, and stock clients do not resend that.

**Also fixed.** The same tester found that a provider's new keys were never fetched if their address had moved, or if its tokens name no key. The configuration is now read with each fetch, and a bad signature with no key's name causes one.

**Cost.** One more request to the provider for each fetch. If a sound provider takes over two seconds, all but four of the sign-ins that wait for it get 429.

**Test.** `ProviderKeysTest`.
