# Large rewrites and large plans keep other tenants waiting (open)

**Found by** a fixer (a model), from the code. A reviewer (a model) showed both in unit tests, and measured neither on real nodes.

**How it shows.** A posted Parquet file that must be rewritten keeps its node's one large allowance until it is done, or for 30 seconds. Another tenant's large file waits meanwhile.
And while two tenants each plan a scan with over a thousand delete files, a third tenant's such plan waits for one of them. Small posts and small plans do not wait.

**Cause.** Both limits guard the heap. A post of events can pause between two lots, because it then holds almost nothing. A rewrite holds its finished files and a decoding process until its end.
Each large plan may build an index as large as the planner's whole cache, so a node has two places for them.

**Not fixed.** More places would multiply the worst use of the heap, and a paused rewrite would keep memory that no allowance counts. Either risks a node to save a wait, so we tried neither.

**Tests.** `RewriteTest#anotherTenantsLargePostRunsBetweenTwoOfItsFiles` and `LargeRenderingsTest#twoTenantsSlowPlansLeaveAPlaceForAThirds` are expected to fail.
