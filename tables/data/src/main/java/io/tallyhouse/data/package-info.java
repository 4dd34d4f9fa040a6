/**
 * The meaning of a table's files, written once: which partition a row belongs to, which files a filter can skip, which
 * column a stored value belongs to, which rows a delete removes, and how Parquet is read and written.
 */
package io.tallyhouse.data;
