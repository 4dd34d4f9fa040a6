package io.tallyhouse.client;

import java.util.Map;

/** One commit in a table's history. */
public record Snapshot(long snapshotId, long timestampMs, String operation, Map<String, String> summary) {}
