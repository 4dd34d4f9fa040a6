package io.tallyhouse.catalog.commit;

import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.table.proto.FileChanges;
import io.tallyhouse.catalog.table.proto.FileChanges.Addition;
import io.tallyhouse.catalog.table.proto.FileChanges.Reference;
import io.tallyhouse.catalog.table.proto.FileChanges.Removal;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.function.Consumer;

/** Cuts a commit's file changes into parts, and passes each on as soon as another follows it. */
final class CommitParts {
    /** A part is a few milliseconds' work for the shard. */
    static final int CHANGES = 512;

    /** What the shard's other tables hardly notice. */
    private static final int SMALL_CHANGES = 64;
    /** Each part takes three round trips, and the table's own writers wait for two of them. */
    private static final int MAX_SMALL_PARTS = 1024;

    private static final int REMOVAL_WEIGHT = 2;
    private static final int BYTES_PER_CHANGE = 2 << 10;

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

    void add(Removal removal) {
        withRoom(removal, REMOVAL_WEIGHT).addRemovals(removal);
    }

    void add(Reference reference) {
        withRoom(reference, 1).addReferences(reference);
    }

    void add(Addition whole) {
        FileEntry file = whole.getFile();
        Addition withColumnsApart = whole.toBuilder()
                .setFile(file.toBuilder().clearColumns())
                .setColumns(FileEntry.newBuilder()
                        .addAllColumns(file.getColumnsList())
                        .build()
                        .toByteString())
                .build();
        withRoom(withColumnsApart, 1).addAdditions(withColumnsApart);
    }

    /** The part that has not been passed on. */
    FileChanges last() {
        return part.build();
    }

    private FileChanges.Builder withRoom(MessageLite change, int weight) {
        Scheduler.giveWay();
        if (changes >= maxChanges || bytes >= maxChanges * BYTES_PER_CHANGE) {
            full.accept(part.build());
            part = FileChanges.newBuilder();
            changes = 0;
            bytes = 0;
        }
        changes += weight;
        bytes += change.getSerializedSize();
        return part;
    }
}
