# An expired log refuses a sound copy

**Found by** an independent reviewer (a model), reading the change that [expires the log by age](../design/erasing-the-catalog.md). No release had that change.

**How it showed.** An idle group's log expires through entry N, and node C stops there. A and B commit more. Then A dies and B's rows are damaged.
B holds every entry after N, so C's rows would mend it, but it refused them. Rows that could not be opened would then have been given up, with the last copy of those commands.

**Cause.** Mending asked the log for the term of the entry at which the peer stood. Before logs expired, that entry was almost always still there.

**Fix.** A copy fits if the log has every entry after it. The last dropped entry and the copy's are both committed, so their terms need no comparing.

**Test.** `ErasedValuesTest#damagedRowsAreMendedFromAPeerThatStandsAtTheLastExpiredEntry`.
