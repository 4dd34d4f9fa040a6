/** Reads Parquet's metadata in one pass, into numbers instead of a tree of objects. */
package io.tallyhouse.data.thrift;
