/**
 * Merges Parquet files a column at a time, without making rows of them. It runs in a reader process, and throws for any
 * file that is not of the usual kind, which is then merged by rows. See journal/design/merge-by-columns.md.
 */
package io.tallyhouse.data.merge;
