# COPY cut a row at a stray carriage return

**Found by** an independent tester (a model), as a lead.

**Cause.** Any line break ended a row, so a value with a bare carriage return became two rows if both halves had enough values.

**Fix.** A load is refused if some lines end in a lone carriage return and others in a line feed. PostgreSQL also refuses a mixture of LF and CRLF, which cuts nothing, so we still take it.

**Cost.** None.

**Test.** A case of `test_postgres.py#test_a_copy_lands_whole_or_not_at_all`.
