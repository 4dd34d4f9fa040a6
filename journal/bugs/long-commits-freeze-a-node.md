# Four long Iceberg commits froze a node

## Who found it
An independent tester (a model), on what one tenant can do to others. A review of the code (by a model) added the overflow of long requests and the memory for imports.

## How it showed
Four commits, each with 40,000 `add-schema` updates, kept a node from answering anybody for a minute.

## The cause
Iceberg's builder compares each new schema with all the earlier ones. The commits ran on virtual threads, which are never preempted, and there were four carriers. Long requests had
64 real threads, but the next one spilled onto a virtual thread. One tenant could also hold all the memory for reading engines' commits.

## The fix
A commit to a table or view may have 1,000 updates of the kinds that are compared. An engine's commit or DDL of over 64 KB runs on a real thread. Those threads and the
memory for imports are now shared by the rule that the gateway's memory already had, in `SharedBudget`: a tenant may hold three times what is left. A request past that gets 429.

## The cost
A node may run 128 long requests, and use a third more than `iceberg.import-bytes`. Speed was not measured.

## The tests
`StockClientIT#aCommitOfMoreSchemasThanCanBeComparedQuicklyIsRefused`, `ConnectionTest#aLongChangeOfDefinitionKeepsNoVirtualThreadBusy` and `UntrustedAvroTest#largeCommitsShareTheMemoryAndSmallOnesNeedNone`.
