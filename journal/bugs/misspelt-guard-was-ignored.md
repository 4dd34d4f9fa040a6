# A misspelt guard in a URL was ignored

**Found by** an independent tester (a model), who used the product as a vendor would. `?unchanged_since=1` dropped a table that had changed, and `?ignores=email` stored the address.

**Cause.** A handler asked for the options that it knew, and nobody looked at the rest. JSON bodies and the command line already refused unknown names.

**Options.**

| option | verdict |
|---|---|
| Note which options a handler has read, and refuse the others afterwards | It needs no declarations, but the table is dropped by then. |
| Refuse unknown options on every route | Iceberg's specification keeps gaining options, and a newer engine would be locked out. |
| Refuse only near misses of known names | `?if-unchanged=1` would still drop the table. |
| Each route declares its options. Ours refuse the others, as do Iceberg's drops and renames, which carry our guards. Iceberg's other routes refuse only another case or punctuation of a known name | Chosen. |

**The rest of the kind.** Listing what each route takes showed three more ways to have a guard passed over.

- A flag was true only if spelt `true`, so `create=True` from Python's `requests` and `statistics=no` silently meant the default.
- `HEAD T`, `POST T/commits` and a keyed `POST T` took `table-uuid` and did not compare it.
- The bodies that renew a pin, create a tenant and set the count of shards took unknown fields. `lease_seconds` renewed for the default ten minutes.

**What failed.** My first fix for the keyed `POST T` threw "no such table" inside `Names.postTo`. That takes the error for a stale name, tries again, and ends with 429. The UUID now counts as the commit's own, which also finds a resend after a rename.

**Cost.** One look-up in a small set for each option given. A program that sent an option that meant nothing now gets 400, and the changelog says so.

**Tests.** `EveryRouteTest` compares each route's options with the OpenAPI file, and tries an unknown and a misspelt one on every route.

**Two more, from a later tester (a model).** `ignore=user.email` stored the address inside `user`, though `events-path` does take such paths. A post that has that key inside that field is now refused whole, even with `on-error=skip`, which would otherwise drop every event with a 200.
Cutting the key out would be a new feature, and refusing every name with a dot would stop senders whose flat fields are named so. A misspelt field name cannot be caught, since any field may be absent from a post.
And `?purgeRequested=true?unchanged-since=0` dropped a changed table, because nothing read that flag's value. It is now checked.
