# One tenant's replies took a node's memory

## Who found it
An independent tester (a model), on what one tenant can do to others.

## How it showed
150 clients each sent an Iceberg commit to a table with 9 MB of metadata, and were slow to read the reply. The node then refused every tenant and `/health`. In a second
case, 200 listings of 30,000 tables with no page size ended the node with `OutOfMemoryError`.

## The cause
A change cannot be refused once it is made, so its reply was forced into the budget, past the tenant's share and past the total. A read's reply was charged only when it was whole, and 64 were built at once.

## The fix
Nothing is forced any more. A change whose reply may be long is refused with 429 before it runs if its tenant is nearly full. If the reply still does not fit, it is dropped for a 500, and a
resend with the key gets the answer. Leaving the excess out of the others' sums would have let them in, but the memory would have had no bound.

A read's reply is charged as it is written, for every route that streams JSON. An unpaged listing fetches each page as the reply reaches it, so it holds nothing else. That bounds it in bytes, and the limit on its names is gone.

With that alone the node lived, but none of the 200 listings was answered in two minutes: each needed nearly the whole share, and the others kept taking a part of it. So a reply that finds no room
waits for a time in proportion to what it holds, up to 20 s. The smaller ones give up first.

## The cost
A reply counts twice while it is written, so one of over a quarter of `http.buffer-bytes` gets 413. A tenant that leaves many replies unread can get 500 for a commit that landed. Speed was not measured.

## The tests
In `ConnectionTest`: `unreadRepliesToChangesTakeNoMoreThanTheirTenantsShare`, `aChangeIsRefusedBeforeItIsMadeIfItsTenantIsNearlyFull`,
`aLargeReplyWaitsForTheRoomThatOthersHold` and `aReplyIsGivenUpAsSoonAsItOutgrowsItsTenantsShare`.
