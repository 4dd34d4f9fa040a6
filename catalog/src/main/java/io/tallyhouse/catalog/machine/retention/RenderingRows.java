package io.tallyhouse.catalog.machine.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.replication.Rows;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Notes of how snapshots were rendered as Iceberg, and the metadata objects that each needs. */
public final class RenderingRows {
    private RenderingRows() {}

    public static Rendering record(TableEdit table, TableCommand.Record command) {
        table.requireNoLanding();
        SnapshotHistory.require(table, command.getDraft().getRendering().getSnapshotId(), true);
        check(table, List.of(command.getDraft()), command.getCheckedAtIndex());
        return write(table, command.getDraft());
    }

    /** A draft may reuse what an earlier one in the list brings. */
    public static void check(TableView table, List<RenderingDraft> drafts, long checkedAtIndex) {
        Set<String> brought = new HashSet<>();
        for (RenderingDraft draft : drafts) {
            for (MetadataObject object : draft.getNewObjectsList()) {
                PathRow known = table.path(object.getPath());
                if (known == null) {
                    KnownObjects.requireStillStored(table, object.getPath(), object.getWrittenAtMs(), checkedAtIndex);
                } else {
                    requireReusable(object.getPath(), known);
                }
                brought.add(object.getPath());
            }
            for (String path : draft.getReusedPathsList()) {
                if (!brought.contains(path)) {
                    requireReusable(path, table.path(path));
                }
            }
        }
    }

    /** A loser's objects are recorded too, so that they are collected with the winner's. */
    public static Rendering write(TableEdit table, RenderingDraft draft) {
        Rendering rendering = draft.getRendering();
        long snapshotId = rendering.getSnapshotId();
        for (MetadataObject object : draft.getNewObjectsList()) {
            if (table.path(object.getPath()) == null) {
                KnownObjects.put(
                        table,
                        object.getPath(),
                        PathRow.newBuilder()
                                .setWriteId(object.getWriteId())
                                .setWrittenWallMs(object.getWrittenAtMs())
                                .setFromSnapshot(snapshotId)
                                .setUntilSnapshot(snapshotId + 1));
                Garbage.retireObject(table, object.getPath(), snapshotId + 1, rendering.getDefinitionVersion());
            } else {
                extend(table, object.getPath(), snapshotId);
            }
        }
        draft.getReusedPathsList().forEach(path -> extend(table, path, snapshotId));
        Key key = prefix(table, rendering.getName()).addLong(~snapshotId);
        Rendering winner = table.find(key, Rendering.parser());
        if (winner != null) {
            return winner;
        }
        table.put(key, rendering);
        Garbage.retireRendering(table, key, snapshotId, rendering.getDefinitionVersion());
        return rendering;
    }

    public static @Nullable Rendering latest(TableView table, String name, long snapshotId) {
        byte[] from = prefix(table, name).addLong(~Math.max(0, snapshotId)).bytes();
        try (Rows.Cursor cursor = table.scan(from, prefix(table, name).end())) {
            for (; cursor.valid(); cursor.next()) {
                Rendering rendering = StoredMessages.parse(Rendering.parser(), cursor.value());
                if (rendering.getSnapshotId() <= snapshotId
                        && SnapshotHistory.isReadable(table, rendering.getSnapshotId())) {
                    return rendering;
                }
            }
        }
        return null;
    }

    private static void requireReusable(String path, @Nullable PathRow object) {
        if (object == null || object.getDoomed()) {
            throw Failure.CONFLICT.because("metadata file '%s' has expired".formatted(path));
        }
        if (object.getEntries() > 0) {
            throw Failure.INVALID.because("'%s' is one of the table's data or delete files".formatted(path));
        }
    }

    /** Its place in the retired queue stays; the judgement there notices the longer life. */
    private static void extend(TableEdit table, String path, long snapshotId) {
        PathRow object = Objects.requireNonNull(table.path(path));
        if (snapshotId < object.getFromSnapshot() || snapshotId >= object.getUntilSnapshot()) {
            KnownObjects.put(
                    table,
                    path,
                    object.toBuilder()
                            .setFromSnapshot(Math.min(object.getFromSnapshot(), snapshotId))
                            .setUntilSnapshot(Math.max(object.getUntilSnapshot(), snapshotId + 1)));
        }
    }

    private static Key prefix(TableView table, String name) {
        byte[] text = name.getBytes(UTF_8);
        return table.key(RowKind.RENDERING).addInt(text.length).add(text);
    }
}
