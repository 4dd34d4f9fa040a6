package io.tallyhouse.iceberg.metadata;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.catalog.Snapshot;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as the catalog encodes it, with what decides how Iceberg lists it.
 *
 * @param id ours, and Iceberg's sequence number
 * @param parentId our id of the snapshot that it is shown to follow if that is listed, or zero
 * @param shownParent zero for none
 * @param needsEscapes whether JSON cannot have its summary as it is
 * @param shownBytes about how much of a load it takes
 * @param bytes never changed. Its own are those from {@code offset} on
 */
@SuppressWarnings("ArrayRecordComponent") // A slice for each would double the objects of a history.
public record ListedSnapshot(
        long id,
        long shownId,
        long parentId,
        long shownParent,
        long timestampMs,
        int schemaId,
        Lineage lineage,
        boolean hasEqualityDeletes,
        Guise guise,
        boolean needsEscapes,
        int shownBytes,
        byte[] bytes,
        int offset,
        int length) {
    private static final int OVERHEAD_BYTES = 96;

    /** How the {@link Ancestry} has it shown. */
    public enum Guise {
        PLAIN,
        /** Without a streaming writer's keys. */
        UNDONE,
        /** With an empty manifest list. */
        STAND_IN,
        /** With a list of one file that does not exist. */
        UNREADABLE
    }

    public static ListedSnapshot of(Snapshot snapshot) {
        return SnapshotPages.list(List.of(snapshot.toByteString())).getFirst();
    }

    static Snapshot parse(byte[] bytes, int offset, int length) {
        try {
            return Snapshot.parser().parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException damage) {
            throw new UncheckedIOException(damage);
        }
    }

    /** As the catalog has it. */
    public Snapshot parse() {
        return parse(bytes, offset, length);
    }

    public @Nullable Long shownParentId() {
        return shownParent == 0 ? null : shownParent;
    }

    ListedSnapshot withParent(long newParent) {
        return newParent == shownParent ? this : shownAs(shownId, newParent, guise);
    }

    /** A streaming writer must not take a commit that a restore has undone for its last. */
    ListedSnapshot undone() {
        return lineage.hasWriterMarker() ? shownAs(shownId, shownParent, Guise.UNDONE) : this;
    }

    int weightBytes() {
        return OVERHEAD_BYTES + length;
    }

    ListedSnapshot shownAs(long newId, long newParent, Guise newGuise) {
        return new ListedSnapshot(
                id,
                newId,
                parentId,
                newParent,
                timestampMs,
                schemaId,
                lineage,
                hasEqualityDeletes,
                newGuise,
                needsEscapes,
                shownBytes,
                bytes,
                offset,
                length);
    }
}
