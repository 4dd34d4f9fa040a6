# A DELETE by thousands of ids always failed

**Found by** an independent tester (a model).

**How it showed.** With 4,000 ids or more, four workers' threads died in turn, and the statement failed with 503 after a minute.

**Cause.** `RejectedRows` nested one term for each value, and Iceberg binds that tree by recursion.

**Fix.** A list of over 150 terms proves nothing about whole files, so those are read. A statement that overflows its stack now fails at once; no test has that.

**Cost.** None, as so long a list rarely empties a file.

**Test.** `FaultyOperatorsIT#aDeleteTakesThousandsOfIds`.
