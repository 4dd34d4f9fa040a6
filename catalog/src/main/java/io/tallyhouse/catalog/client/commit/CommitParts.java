package io.tallyhouse.catalog.client.commit;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Reference;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Removal;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.function.Consumer;

/** Cuts a commit's file changes into parts, and passes each on as soon as another follows it. */
final class CommitParts {
    /** A part is a few milliseconds' work for the shard. */
    static final int CHANGES = 512;

    /** As much work as {@link #CHANGES}. */
    static final int EVENT_IDS = 2048;

    /** What the shard's other tables hardly notice. */
    private static final int SMALL_CHANGES = 64;
    /** Each part takes three round trips, and the table's own writers wait for two of them. */
    private static final int MAX_SMALL_PARTS = 1024;

    /** The most that a blind append adds in one command. See journal/design/large-commits.md. */
    private static final int WHOLE_APPEND_FILES = 1024;
    /** This leaves room for its target and policy. */
    private static final int WHOLE_APPEND_BYTES = Groups.MAX_COMMAND_BYTES - (256 << 10);

    private static final int REMOVAL_WEIGHT = 2;
    private static final int BYTES_PER_CHANGE = 8 << 10;
    private static final int MAX_BYTES = 1 << 20;

    private final int maxChanges;
    private final Consumer<FileChanges> full;
    private FileChanges.Builder part = FileChanges.newBuilder();
    private int changes;
    private int bytes;

    CommitParts(int maxChanges, Consumer<FileChanges> full) {
        this.maxChanges = maxChanges;
        this.full = full;
    }

    /** The size for a commit that must be staged while other tenants commit. */
    static int small(long removals, long otherChanges) {
        return Math.clamp((REMOVAL_WEIGHT * removals + otherChanges) / MAX_SMALL_PARTS, SMALL_CHANGES, CHANGES);
    }

    /** An append of one part holds its shard for longer, but reserves no table and takes one round trip. */
    static List<FileChanges> joinedIfFew(List<FileChanges> ofAppend, int headerBytes) {
        if (ofAppend.stream().mapToLong(FileChanges::getAdditionsCount).sum() > WHOLE_APPEND_FILES
                || ofAppend.stream().mapToLong(FileChanges::getSerializedSize).sum()
                        > WHOLE_APPEND_BYTES - headerBytes) {
            return ofAppend;
        }
        FileChanges.Builder whole = FileChanges.newBuilder();
        ofAppend.forEach(whole::mergeFrom);
        return List.of(whole.build());
    }

    void add(Removal removal) {
        withRoom(removal, REMOVAL_WEIGHT).addRemovals(removal);
    }

    void add(Reference reference) {
        withRoom(reference, 1).addReferences(reference);
    }

    void addEventId(ByteString digest) {
        if (part.getEventIdsCount() >= maxChanges * (EVENT_IDS / CHANGES)) {
            passOn();
        }
        part.addEventIds(digest);
    }

    void add(Addition whole) {
        add(whole.toBuilder());
    }

    /** It moves the file's columns into the addition's own field, unless that has been done. */
    void add(Addition.Builder addition) {
        FileEntry.Builder file = addition.getFileBuilder();
        if (file.getColumnsCount() > 0) {
            addition.setColumns(FileEntry.newBuilder()
                    .addAllColumns(file.getColumnsList())
                    .build()
                    .toByteString());
            file.clearColumns();
        }
        Addition withColumnsApart = addition.build();
        withRoom(withColumnsApart, 1).addAdditions(withColumnsApart);
    }

    /** The part that has not been passed on. */
    FileChanges last() {
        return part.build();
    }

    private void passOn() {
        full.accept(part.build());
        part = FileChanges.newBuilder();
        changes = 0;
        bytes = 0;
    }

    private FileChanges.Builder withRoom(MessageLite change, int weight) {
        Scheduler.giveWay();
        if (changes >= maxChanges || bytes >= Math.min(MAX_BYTES, maxChanges * BYTES_PER_CHANGE)) {
            passOn();
        }
        changes += weight;
        bytes += change.getSerializedSize();
        return part;
    }
}
