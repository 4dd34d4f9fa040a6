package io.tallyhouse.replication.log;

import io.tallyhouse.replication.wire.LogRecord;
import io.tallyhouse.replication.wire.ReplicaState;

/** What the shared log says of one group: the result of its records, in order. Not thread-safe. */
final class GroupRecords {
    private EntryIndex entries = new EntryIndex();
    private ReplicaState state = ReplicaState.getDefaultInstance();
    private long commitIndex;

    void accept(LogRecord record, long position) {
        switch (record.getChangeCase()) {
            case ENTRY -> {
                entries.put(position, record);
                commitIndex = Math.max(commitIndex, record.getCommitIndex());
            }
            case STATE -> state = record.getState();
            case CLEARED -> {
                entries = new EntryIndex();
                commitIndex = 0;
            }

            case RUN_ID, CHANGE_NOT_SET ->
                throw new IllegalArgumentException("not a group's record: " + record.getChangeCase());
        }
    }

    EntryIndex entries() {
        return entries;
    }

    ReplicaState state() {
        return state;
    }

    long commitIndex() {
        return commitIndex;
    }
}
