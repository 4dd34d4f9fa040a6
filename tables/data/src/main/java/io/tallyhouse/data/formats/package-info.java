/** The column types of a tenant's Avro and ORC files. The formats' own readers allocate whatever a length in a file says. */
package io.tallyhouse.data.formats;
