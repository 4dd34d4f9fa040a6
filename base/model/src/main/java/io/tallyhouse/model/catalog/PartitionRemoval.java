package io.tallyhouse.model.catalog;

/**
 * A delete that names its files by a filter, so that there may be any number of them.
 *
 * @param withoutFiles one snapshot that deletes, from what the table had at its {@code read_snapshot_id}
 * @param filterJson an Iceberg expression that matches each partition wholly or not at all; empty for every file
 * @param filterSchemaId the schema whose names the filter has
 */
public record PartitionRemoval(Commit withoutFiles, String filterJson, int filterSchemaId) {}
