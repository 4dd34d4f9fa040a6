# An overtaken create-or-replace discarded acknowledged rows

## Who found it
It was a known issue, kept on purpose because Iceberg's own catalogs let a replacement win.

## How it showed
Rows that were acknowledged while an engine wrote its replacement left the table, even when the replacement was selected from that table. A copy of the request that came after its key had
expired emptied the table again.

## The cause
Such a request asserts nothing about `main`, and the catalog renumbered its snapshots past any commits that had overtaken it.

## The fix
The first snapshot's sequence number says which head the engine loaded. The catalog reads the snapshots since then, and answers 409 unless each is a rewrite or an empty append. One that has expired
counts as a change. The commit is then a compare-and-swap on the head that was checked. A late copy is refused by the same rule, since its first landing is among those snapshots.

A replacement with no snapshot removes `main` only if the table that it loaded had one. If not, it used to pass for a change of schema and keep the rows that had overtaken it. It now gets the same 409, as
`EmptyReplacementIT#isRefusedIfTheTableWasEmpty` shows.

## A replacement with no snapshot, of a table with rows
This still took effect at its commit, and we had argued that it had no fix. We went through Iceberg's client for anything that tells of the load.

| sign | why it does not serve |
|---|---|
| The request | `UpdateRequirements.forReplaceTable` asserts only the UUID and the highest ids. An overtaken request has the same body as a fresh one. |
| The sender's last load | The client loads the table again just before it commits, and may reach another node each time. |
| A 409 if the table changed a moment ago | The client sends the same request again, which then lands. Refusing for longer would refuse an `INSERT` followed by a `REPLACE`. |
| A token for each load, which the commit would bring back | Clients would keep and renew a session for each snapshot that they load. Not built. |

Refusing every such replacement of a table with rows would stop plain use.

We had missed that the client's HTTP library keeps cookies. The client also begins each replacement by asking whether a view has the name. So that 404 sets a cookie, the next load of the table
writes its snapshot into it, and the commit brings it back to whichever node it reaches. The rule above then applies. The server keeps nothing, and the cookie is no credential.

A cookie for every load would be overwritten by the client's later loads, and a client that lists many tables would hold one for each. So only that load sets it, and tables share a few names.

The cookie is missing if a proxy drops it, or if an hour passes. At first the check was then skipped, and rows were discarded in silence. Such a replacement now gets 409 if the table has any data file.
We weighed refusing only for recent rows, but a cookie that has lapsed is exactly the case in which the overtaking rows may be old. A client with no cookies can assert `main`, or empty the table first.
`EmptyReplacementIT#withoutCookiesLandsOnlyOnATableWithNoRows` failed before this change.

An independent tester (a model), on the fixes, found that the cookie can also be wrong. If another thread of the client loads the table while the replacement's load is under way, both replies set the cookie, and the
later one wins. With a proxy that held a `SELECT`'s load back, Spark's `REPLACE TABLE` discarded a post that it had not loaded, in both of two runs. Without a proxy, that happened in none of 276 tries.
The same tester lost the check by replacing other tables, which shared 16 cookies, and by calling `viewExists`, which cleared the cookie.

Now each noted load is a cookie of its own, and the oldest counts. A question about a view clears them only once a replacement of that table has been answered. The answer itself cannot clear them, because the client sends a
refused commit again. A table takes a slot that no running replacement has, out of 32. If all are taken it takes another table's, and that table's replacement is refused. We did not scope cookies by `Path`, since
a proxy that adds a prefix would then silently turn the check off. `EmptyReplacementIT#isRefusedThoughItsCookieIsLost` and `#isRefusedThoughASlowLoadOfAnotherThreadIsAnsweredLater` failed before this change.

A replacement that follows an abandoned one, or a `viewExists` and a load, gets one needless 409 if rows have changed since. A client that keeps cookies, and replaces a table without asking for the view first, is refused for up to an hour
if it has asked for a view that took that table's first slot. We know of no such client.

A client could also lose the check with three replacements of one table. While the first ran, a second landed and ended the slot, and the third cleared the first one's load.
Now a slot is marked as shared when a replacement begins in it after another has loaded the table, and a replacement that lands does not end a shared slot. Only a refusal does.
`EmptyReplacementIT#isRefusedThoughItsClientEndedASecondAndBeganAThird` and `#andThoughSeveralOthersLandedMeanwhile` failed before this change.
The one needless 409 after an abandoned replacement can now come later, after others have landed. Nine replacements in a row in Spark, with and without a query, got none.

That left one case. If a replacement had been refused, and the client began another while an earlier one still ran, the earlier one was checked against the newer load.
Those are also the requests of a client that abandoned the first and runs the refused one again. We had wanted that to land, and so called the case beyond repair. Counting refusals does not tell the two apart, since the client sends each refused commit several times.
But a refusal is better than a loss, so now nothing ends a shared slot but its lapse. The price is that the needless 409 repeats. To leave a way out, such a replacement always lands on a table with no data files, and the message says so.
That also made one rule of the overtaken and the cookieless case. `EmptyReplacementIT#andThoughASecondWasRefusedAndItsClientBeganAThird` failed before this change.

`EmptyReplacementIT#isRefusedIfTheTableHadRows` failed before the fix. The cost is that such a replacement, too, needs a gap between commits, and that a client may send about 6 KB of cookies.

## Two replacements that begin together
By reading, we knew that the mark was missed if the second replacement began before the first one's load was answered. We had put that down as beyond repair, because a program that calls `viewExists` before
each replacement also asks twice before it loads. That was wrong for all but one order of the requests. Write Q for the question about a view, L for a load and C for a commit. The client loads again before each
attempt to commit, so one replacement is Q L L C. The plain program sends Q Q L L C, and two replacements send a third L.

The cookies now count. Each question and each load is a cookie with a random name, and a reply removes only the cookies that its own request brought, so no late reply undoes another. Two questions with three
loads make the table shared. A load that is still on its way during the commit survives the commit's reply, and the next question finds it.
`EmptyReplacementIT#isRefusedThoughItBeganTogetherWithASecondAndAThirdFollowed` failed in both its orders before this change.

Writing the requests down showed two more ways to the same loss.

- A refusal ended a replacement, although its client sends it again four times. If a second replacement began during that pause, the next attempt landed on the second's load. That needed only two replacements.
  The cookies now count the attempts down from the table's `commit.retry.num-retries`. `#staysRefusedThoughASecondBeginsBetweenItsAttempts` failed before.
- A table whose slot had been taken by another could get a fresh one from a second replacement. A load that makes room now leaves a mark, which a thirty-second of the names share, and which counts as a load of
  the empty table. `#isRefusedThoughItsCookiesMadeRoomForOthersAndASecondBegan` covers that, but it also passed before, so the old hole is known only by reading.

### The last order of requests, which is now refused
Let replacement *a* stall after its question until all of *b* has been answered. Rows are then added, *c* begins, and *a* commits.

| | requests |
|---|---|
| The race, which should be refused | Qa Qb Lb Lb Cb, La, new rows, Qc Lc, La Ca |
| A plain job, which must land | `viewExists`, a replacement, a `loadTable` to read or fill the table, new rows, a replacement |

Both are Q Q L L C L, new rows, Q L L C. Each request is sent after the last one's reply, so both carry the same cookies, whatever the server sets. The commits' bodies are equal too, since they name
nothing of their load. A server therefore answers both alike. At first we let both land. Now both get 409: two questions make the table shared at once.
Reading the rule again showed that a replacement which stalled for over an hour lost its cookies, and was then checked against a later one's load. So the cookies no longer lapse, and a question that makes room leaves a mark too.
The cost is that a client which has abandoned a replacement, or called `viewExists` itself, must empty the table before later replacements with no query.
`#andThoughItSentItsLoadOnlyAfterTheSecondHadEnded` was the expected failure, and `#andThoughItStalledForLongerThanAnyCookiesAge` is new.

Only a token for each load would make the two differ. We left that unbuilt, because the client stops renewing a table's token when its cache drops it, which could fail any long job.

## The cost
An engine's replacement of a busy table needs a gap between commits. So did SQL's `CREATE OR REPLACE TABLE`, which then [starved](sql-replacement-starves.md). An overtaken replacement reads the later snapshots' rows.
Speed was not measured.

## The test
`StockClientIT#aReplacementThatNewRowsOvertookIsRefusedAndLosesNothing`. Three tests that had appends overtake a replacement now have rewrites do so.
Seven tests of Iceberg's compatibility kit expect the old behaviour, and the manual now lists them.

## A replacement that keeps its columns
An independent tester (a model), checking a record of clients' requests, raced two replacements and got one's columns with the other's rows. Iceberg's builder sends no
`set-current-schema` if the columns are those that it loaded, and a replacement asserts no schema. The rule above refuses it only if the winner made a snapshot. So a replacement
that sets no schema now also gets 409 unless its snapshot names the current one.
`StockClientIT#aReplacementThatSetsNoSchemaIsRefusedOnceAnotherHasChangedTheColumns` shows it. The first version of that test used the stock client, and was wrong: its
replacement landed, with or without the fix. That client adds `set-current-schema` itself, so it restores its own columns.
