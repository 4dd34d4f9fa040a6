/** Which column of a file is which column of its table, for every reader. */
package io.tallyhouse.data.columns;
