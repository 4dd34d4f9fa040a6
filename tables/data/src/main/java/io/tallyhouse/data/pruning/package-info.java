/**
 * What a filter means, and which partitions, files and row groups it rules out. Iceberg's own evaluators hide rows at
 * the edges of most types, so only its parser and its expression classes are used.
 */
package io.tallyhouse.data.pruning;
