package io.tallyhouse.model.events;

/** Says that a post's rows are in the table from this snapshot on. */
public record Receipt(long snapshotId, long rows) {}
