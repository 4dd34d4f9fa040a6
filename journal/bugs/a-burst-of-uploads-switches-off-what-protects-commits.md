# A burst of uploads switches off what protects commits, and gets writers refused

**Found by** an independent reviewer (a model), by reading. On nine servers, 2% of writes were refused while each had idle cores.

**Causes.** Uploads that queued for 0.3 s, or one pause of 0.1 s, counted as congestion. A congested node no longer slowed uploads or long work. And once the queue had not been empty for a second, 512 waiting requests were enough for refusals, which any tick brings.

**Fix.** See [the design](../design/commits-first.md#what-we-chose).

**Cost.** A whole write at a tick takes longer. In a real overload, up to a second's work may wait before refusals begin, as before.

**Tests.** `BurstOfUploadsTest`, whose five cases all failed before.
