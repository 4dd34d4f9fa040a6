# A posted file with a damaged page was acknowledged

**Found by** the route's own design, which had accepted it. A tester (a model) showed that it breaks the table's queries.

**How it showed.** With 40 bytes of a compressed page zeroed, `POST T/files` answered 200, and SQL on the table failed from then on. A footer with untrue bounds
hid rows.

**Cause.** A file that fitted its table was judged by its footer and page headers. pyarrow and DuckDB write no page checksums by default.

**Fix.** Unless every page has a checksum, a child process decodes the file first. Its values are checked as a rewrite's are, and `FooterAudit` holds them against
each row group's bounds and count of nulls. A damaged file is refused, one with untrue statistics is rewritten, and a sound one is still stored byte for byte.

Rewriting every such file would have been one line, but costs more and breaks the promise that a fitting file is kept. Decoding every file would put a child
process in the way of the Java client's small appends, whose pages have checksums.

**Cost.** Files without checksums take a decoding, which was not measured, and now fall under its limits of 50 million values and 4 MB a row. The first on a node
waits for a process to start.

**The first fix stopped short.** It believed a file whose pages all had checksums, but those do not cover the footer, and Java's writers add them by default. Now every posted
file is decoded, unless its sender says `trust-footer=true`. The Java client's `append` does, for the file that it has just written: its other way in is a commit, which
is believed too. Dropping only the statistics would not do, since readers skip row groups by the footer, and the partition comes from it. Files with checksums now bear the cost above.

**Test.** `PostedFilesIT#aFileWithoutChecksumsIsDecodedBeforeItIsBelieved` and `#checksumsDoNotVouchForAFootersStatistics`.
