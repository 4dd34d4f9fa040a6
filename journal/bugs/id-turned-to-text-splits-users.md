# An id that was turned into text became 17.0 beside 17

**Found by** a tester (a model).

**How it showed.** A field `uid` made a `double` column. After `ALTER ... TYPE VARCHAR` and more posts, each user had two ids.

**Cause.** The change spelt values as DuckDB's cast does, while a post stores a number as it was written. Ids beyond a `long` make a `decimal(38, 18)`, and got eighteen zeros.

**Fix.** Those types are now spelt with no zeros after the point. A large double gets its shortest digits and then zeros, as in JavaScript. Other decimals keep their scale, since somebody chose it.

**Dropped.** Taking more names for ids would mend `uid` and miss `account`, and `bid` is a price.

**What is left.** A double does not remember its spelling, so one kind of sender must lose. We chose against the one who writes ids as `17.0`, as pandas does beside missing values. Their later rows need `UPDATE t SET uid = regexp_replace(uid, '\.0$', '')`, or whole numbers in the sender.

**Test.** `SqlConflictsIT#numbersBecomeTheTextThatLaterPostsStore`.
