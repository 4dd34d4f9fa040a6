# information_schema listed a view's columns wrongly

**Found by** an independent tester (a model).

**How it showed.** An `INTERVAL` was listed as `VARCHAR`, and a view of `SELECT *` kept the columns that its table once had.

**Cause.** The listing read the Iceberg schema that was stored with the view.

**Fix.** `ViewShape` describes the view over empty stand-ins for its tables. Binding it as a query does would pin every table and meet the limit of
256, and one broken view would end the statement's transaction. A view that cannot be described in this way is listed as it was stored.

**Cost.** Listing a view's columns reads the definition of everything under it. This was not timed.

**Test.** `MendedExpressionsIT#aViewIsListedWithTheColumnsThatItHasNow`.
