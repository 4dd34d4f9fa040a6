# A narrowed credential saw everyone's queries, and one that only appends ran SQL

**Found by** an independent tester (a model).

**How it showed.** A collector's key filled its tenant's open queries. An analyst saw the counts of rows that others had read from hidden tables. Sending another credential's request key and text gave that credential's query.

**Cause.** The routes for queries asked for no privilege, and hid only a query's text and rows.

**Fix.** SQL needs some grant to read. A narrowed credential finds and lists only its own queries; the ledger filters the listing, since a page token holds an id. A key that was used under other grants gets 403.

**Cost.** A narrowed listing may read all of its tenant's kept queries to fill a page.

**Test.** `test_grants.py#test_a_credential_that_only_appends_runs_no_sql` failed before the fix. So did `#test_a_narrowed_credential_sees_only_its_own_queries`.
