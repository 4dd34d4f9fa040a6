# A flipped bit in a footer changed a posted file's values

**Found by** an independent tester (a model), who damaged footers one bit at a time.

**How it showed.** One bit says whether a column is required, and no checksum covers it. With that bit flipped, a file that had no histograms of levels was accepted with other values.

**Cause.** A required column has no definition levels, so the decoder took the levels for the first values and never noticed the bytes left over. The other way round, a nested value became a null.
The statistics then looked untrue, which made us rewrite the file and so keep the wrong values.

| option | verdict |
|---|---|
| Compare the footer with its `ARROW:schema` | Only Arrow's writers store one. |
| Refuse a file whose statistics are untrue | Honest writers have such faults, and a file need have no statistics. |
| Require every page to be used up exactly | It would refuse any writer that pads its pages, as fastparquet does. |
| **Refuse a page that does not fit its stated levels, and fits exactly with one level more or fewer** | Chosen. A page that fits neither was [at first](damaged-levels.md) read as before. |

**Fix.** `PageFit` makes that test wherever we decode a page, so compaction and the Java client refuse such a file too. It walks the levels and the lengths of strings once more. That cost was not measured.
A file that is posted with `trust-footer` is not decoded, and so only its histograms can show the damage.

**Test.** `test_damaged_footers.py#test_a_column_that_became_required_or_optional_is_refused` flips each such bit in seven kinds of column, with both versions of page, with and without dictionaries.
Before the fix, a damaged file was accepted in 25 of the 28 cases. To look for false alarms, we also posted 240 random sound files from fastparquet, Polars, DuckDB and pyarrow's delta encodings. All were accepted.
