# A posted file that was kept as it came made Spark or PyIceberg fail

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Spark failed on booleans that pyarrow wrote in pages of version 2. PyIceberg failed on a column that pyarrow wrote with the zone `Europe/Berlin`,
or as `decimal256`. Spark's `min` gave -0.0 for a column whose least value was 0.0.

**Causes.** The footer's list of encodings had to allow RLE for levels, which let it in for values. PyIceberg reads by the Arrow types in the footer, which nothing looked at.
A footer does not show the sign of a zero, so its bounds were widened, and Spark takes them for values.

**Fix.** A file is kept only if each page's header names plain or dictionary values, and each Arrow type is on a list of plain ones (`ArrowHints`). Any other is rewritten.
The bounds of floats come from the decoded rows. Under `trust-footer` engines were already shown none.

**Cost.** Such files are rewritten, which is slower. Files that were kept before stay as they are until they are rewritten.

**Tests.** In `test_files.py`, seven cases of the tests for every type, for Arrow types and for bounds of zero failed before the fix. The case of version 2 with RLE booleans had asserted that the file is kept, and now asserts that it is rewritten.
No test covers a damaged Arrow schema.
