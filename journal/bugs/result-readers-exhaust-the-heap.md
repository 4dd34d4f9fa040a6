# Many readers of one result ran the node out of memory

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** 4,000 connections each asked for a result of 1 MB, and the node ended within seconds.

**Cause.** A reader loaded its page before it waited for one of two decoders, so every waiting reader held one. A large page
was loaded with a decoder in hand, which let a slow disk hold up every tenant.

**Fix.** A reader first waits for its tenant's 8 MiB, and then for the node's 64 MiB. It takes a decoder only once it has the
page.

A later lead said that a reader who goes away might keep its permits. It does not: they cover only loading and decoding, never sending, and are released however
those end. A test of 100 readers that are interrupted and fail shows it.

**Cost.** A tenant loads at most eight pages at once on a node. It was not measured.

**Test.** `ResultsTest`.
