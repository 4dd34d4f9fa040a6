package io.tallyhouse.torture.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One thing that a client sent or got back. A table is named by its UUID, and a status is HTTP's. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface HistoryEvent {
    /** The status of a request that got no answer. */
    int SILENCE = 0;

    /** In place of a table or an object's content: there is none. */
    String ABSENT = "";

    /** In place of a table: a listing has the name, and does not say whose it is. */
    String LISTED = "listed";

    Span span();

    /** What a commit's snapshot id means. */
    enum Terms {
        ANY_HEAD,
        BASE,
        /** An engine's append, which may land after snapshots that only compaction has made since its base. */
        OVER_COMPACTION,
        READ,
        RESTORE,
        /** Events, which land on any head, and may share their snapshot with other posts. */
        POST
    }

    /** A commit, before its first attempt. */
    record Sent(
            Span span,
            String table,
            String key,
            String client,
            Terms terms,
            long snapshotId,
            RowIds added,
            RowIds removed,
            List<String> removedPaths)
            implements HistoryEvent {}

    /** One attempt of a commit. */
    record Answered(Span span, String node, String key, int status, long snapshotId, String message)
            implements HistoryEvent {}

    record HeadSeen(Span span, String node, String table, long snapshotId) implements HistoryEvent {}

    /** A snapshot was in a list of its table's snapshots, with this operation. */
    record Listed(Span span, String table, long snapshotId, String operation) implements HistoryEvent {}

    /** All the rows of a snapshot. The count includes any repeats. */
    record RowsSeen(Span span, String table, String client, long snapshotId, RowIds rows, int count)
            implements HistoryEvent {}

    /** A request for a snapshot that may have expired. */
    record Probed(Span span, String node, String table, long snapshotId, int status) implements HistoryEvent {}

    /** A read of what a pin, tag or hold keeps until at least that time. An empty failure means that all was well. */
    record Kept(Span span, String table, long snapshotId, String keeper, long untilUs, String failure)
            implements HistoryEvent {}

    /** A create, rename or drop succeeded, and gave the name to this table. One name's changes never overlap. */
    record Named(Span span, String name, String table) implements HistoryEvent {}

    record NameSeen(Span span, String node, String name, String table) implements HistoryEvent {}

    /** One attempt to write an object, which the orphan sweep may not delete before that time. */
    record Put(Span span, String node, String key, String content, int status, long keptUntilUs)
            implements HistoryEvent {}

    record Got(Span span, String node, String key, String content) implements HistoryEvent {}

    /** One tenant asked for what is another's. */
    record Trespass(Span span, String node, String request, int status) implements HistoryEvent {}

    /** All the rows that a query found, in a snapshot that it does not name. The count includes any repeats. */
    record Selected(Span span, String table, RowIds rows, int count) implements HistoryEvent {}

    /** A statement, from its submission to its end. */
    record Inserted(Span span, String table, RowIds rows, int status) implements HistoryEvent {}

    /** A transaction read its table's only row, and put another in its place. A status of 409 includes a rollback. */
    record Passed(Span span, String table, int from, int to, int status) implements HistoryEvent {}

    /** A request by a credential with grants, which either cover it or do not. */
    record Tried(Span span, String node, String request, boolean granted, int status) implements HistoryEvent {}

    /** A table's head says that no snapshot has these ids. */
    record Skipped(Span span, String table, long first, long last) implements HistoryEvent {}

    /** A table took a name, got the requests that its last table had got, and gave the name up. */
    record Inherited(Span span, String table) implements HistoryEvent {}

    /** A commit was refused, the cause was removed, and a copy of it was answered. */
    record Mended(Span span, String key) implements HistoryEvent {}

    record Revoked(Span span, String credential) implements HistoryEvent {}

    /** A request with a credential's token, or with the storage keys that it was given. */
    record Used(Span span, String node, String credential, int status) implements HistoryEvent {}

    /** A node's metric, for work that no client can see. A counter starts again when its node does. */
    record Measured(Span span, String node, Metric metric, long value) implements HistoryEvent {}

    enum Metric {
        CATALOG_REPACKS_TOTAL,
        STORE_BUCKET_BYTES,
        STORE_BUCKET_FAILURES_TOTAL
    }

    record BucketCut(Span span, String how) implements HistoryEvent {}

    record Struck(Span span, String fault) implements HistoryEvent {}

    /** Some or all disks of a cluster that had been whole were full for all this time. */
    record DisksFull(Span span) implements HistoryEvent {}

    /** What is wrong whatever else happened, such as a refusal that nothing could have caused. */
    record Unexpected(Span span, String detail) implements HistoryEvent {}
}
