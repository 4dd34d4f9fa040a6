package io.tallyhouse.catalog.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.files.Chunk;
import io.tallyhouse.catalog.files.ChunkRows;
import io.tallyhouse.catalog.files.KnownObjects;
import io.tallyhouse.catalog.legacy.Runs;
import io.tallyhouse.catalog.table.DefinitionVersions;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.ScannedRow;
import io.tallyhouse.catalog.table.Schemas;
import io.tallyhouse.catalog.table.SnapshotHistory;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.PathRow;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Decides when nothing needs a file any more.
 *
 * <p>Each thing is needed by the snapshots {@code [from, until)}. It is <em>retired</em> into a queue ordered by
 * {@code until}, and judged once the floor gets there. If a pin or tag falls in its range it <em>waits</em> under the
 * newest such snapshot, to be judged again when that is released. Otherwise its object is <em>doomed</em>, for good.
 */
public final class Garbage {
    /** The subject is a chunk's key, and the thing is those of its files that the snapshot {@code until} removed. */
    private static final byte CHUNK = 'f';
    /** It has no subject, since a snapshot makes one run at most. */
    private static final byte RUN = 'u';
    /** The subject is a path. */
    private static final byte OBJECT = 'o';
    /** The subject is a rendering's key. */
    private static final byte RENDERING = 'r';

    /** The subject is a schema's id. */
    private static final byte SCHEMA = 's';

    /** The subject is the first snapshot that needs a row, then that row's key. */
    private static final byte MARKER = 'm';

    private Garbage() {}

    public static void retireMarker(TableEdit table, Key row, long from, long until) {
        retire(
                table,
                thing(
                        until,
                        MARKER,
                        new Key()
                                .addLong(from)
                                .add(Key.tail(row.bytes(), Key.TABLE_PREFIX_BYTES))
                                .bytes()));
    }

    public static void retireChunk(TableEdit table, byte[] chunkKey, long removedSnapshot) {
        retire(table, thing(removedSnapshot, CHUNK, chunkKey));
    }

    public static void retireRun(TableEdit table, long removedSnapshot) {
        retire(table, thing(removedSnapshot, RUN, TableEdit.NO_VALUE));
    }

    /** @param version if not zero, the thing goes with this version of the definition at the latest */
    static void retireObject(TableEdit table, String path, long until, long version) {
        retire(table, thing(until, OBJECT, path.getBytes(UTF_8)), version);
    }

    static void retireRendering(TableEdit table, Key rendering, long snapshotId, long version) {
        retire(table, thing(snapshotId + 1, RENDERING, Key.tail(rendering.bytes(), Key.TABLE_PREFIX_BYTES)), version);
    }

    public static void retireSchema(TableEdit table, int id, long until) {
        retire(table, thing(until, SCHEMA, Ints.toByteArray(id)));
    }

    public static boolean schemaWaits(TableEdit table, int id, long from, long until) {
        return waits(table, thing(until, SCHEMA, Ints.toByteArray(id)), from, until);
    }

    /**
     * The floor never passes a head that does not move, such as a view's. So a thing that shows one version of the
     * definition is looked at once a hold's length, and taken out of the queue when that version has gone.
     *
     * @param subject the version, then the thing
     */
    static void checkVersion(TableEdit table, byte[] subject) {
        byte[] thing = Key.tail(subject, Long.BYTES);
        Key queued = table.key(RowKind.RETIRED).add(thing);
        if (table.get(queued) == null) {
            return;
        }
        if (DefinitionVersions.isKept(table, Key.longAt(subject, 0))) {
            TableTimers.set(table, DefinitionVersions.afterHolds(table), TableTimers.Action.CHECK_VERSION, subject);
        } else {
            table.delete(queued);
            judgeOne(table, thing, false);
        }
    }

    /** Called when a snapshot's last pin or tag goes. Nothing waits for one that is still retained. */
    static void reconsider(TableEdit table, long snapshotId) {
        if (!SnapshotHistory.isRetained(table, snapshotId)) {
            table.put(table.key(RowKind.RELEASED).addLong(snapshotId), TableEdit.NO_VALUE);
            table.row.setReleasedSnapshots(table.row.getReleasedSnapshots() + 1);
            table.tidySoon();
        }
    }

    /** Whether anything, such as a stored manifest, waits for just this snapshot to expire. */
    static boolean endsWith(TableView table, long snapshotId) {
        return !table.take(table.key(RowKind.RETIRED).addLong(snapshotId + 1), 1)
                .isEmpty();
    }

    static boolean isJudgementDue(TableView table) {
        long oldest = table.row.getOldestRetired();
        return table.row.getReleasedSnapshots() > 0 || (oldest != 0 && oldest <= horizon(table));
    }

    static void judge(TableEdit table, StepBudget budget) {
        while (table.row.getReleasedSnapshots() > 0 && !budget.isSpent()) {
            judgeReleased(table, table.take(table.key(RowKind.RELEASED), 1).getFirst(), budget);
        }
        if (isJudgementDue(table) && !budget.isSpent()) {
            judgeRetired(table, budget);
        }
    }

    private static void judgeReleased(TableEdit table, ScannedRow released, StepBudget budget) {
        int limit = budget.filesLeft();
        List<ScannedRow> waiting = table.take(table.key(RowKind.WAITING).addLong(released.number()), limit);
        for (ScannedRow thing : waiting) {
            if (budget.isSpent()) {
                return;
            }
            table.delete(thing);
            budget.spend(judgeOne(table, Key.tail(thing.suffix(), Long.BYTES), true));
        }
        if (waiting.size() < limit) {
            table.delete(released);
            table.row.setReleasedSnapshots(table.row.getReleasedSnapshots() - 1);
        }
        budget.spend(1);
    }

    private static void judgeRetired(TableEdit table, StepBudget budget) {
        byte[] from =
                table.key(RowKind.RETIRED).addLong(table.row.getOldestRetired()).bytes();
        List<ScannedRow> queue = table.take(from, table.key(RowKind.RETIRED).end(), budget.filesLeft() + 1);
        table.row.setOldestRetired(0);
        for (ScannedRow thing : queue) {
            if (thing.number() > horizon(table) || budget.isSpent()) {
                noteRetired(table, thing.number());
                return;
            }
            table.delete(thing);
            budget.spend(judgeOne(table, thing.suffix(), true));
        }
    }

    /**
     * Returns what it cost, which is never less than a file's share of the budget.
     *
     * @param holdersNeedIt false for a rendering that no holder of its snapshot can still ask for
     */
    private static int judgeOne(TableEdit table, byte[] thing, boolean holdersNeedIt) {
        long until = Key.longAt(thing, 0);
        byte[] subject = Key.tail(thing, Long.BYTES + 1);
        switch (thing[Long.BYTES]) {
            case CHUNK -> {
                Chunk chunk = table.chunks.require(subject, RowKind.REMOVED);
                OptionalLong holder =
                        waitsFor(table, thing, chunk.removedBy(until).getFirst().addedSnapshot(), until);
                return ChunkRows.discard(table, chunk, until, holder.orElse(0));
            }
            case RUN -> {
                Runs.Run run = Runs.find(table, until);
                OptionalLong holder = waitsFor(table, thing, run.firstAdded(), until);
                return StepBudget.FILE + Runs.discard(table, run, holder.orElse(0));
            }
            case RENDERING -> {
                if (!holdersNeedIt || !waits(table, thing, until - 1, until)) {
                    table.delete(table.key(RowKind.RENDERING).add(subject));
                }
            }
            case OBJECT -> {
                String path = new String(subject, UTF_8);
                PathRow object = Objects.requireNonNull(table.path(path));
                if (object.getUntilSnapshot() > until) {
                    retireObject(table, path, object.getUntilSnapshot(), 0);
                } else if (!holdersNeedIt || !waits(table, thing, object.getFromSnapshot(), until)) {
                    KnownObjects.doom(table, path, object);
                }
            }
            case MARKER -> {
                if (!waits(table, thing, Key.longAt(subject, 0), until)) {
                    table.delete(table.key(RowKind.FORMER_MARKER).add(Key.tail(subject, Long.BYTES)));
                }
            }
            case SCHEMA -> Schemas.judge(table, Ints.fromByteArray(subject), until);
            default -> throw new IllegalStateException("unknown kind of retired thing");
        }
        return StepBudget.FILE;
    }

    private static boolean waits(TableEdit table, byte[] thing, long from, long until) {
        return waitsFor(table, thing, from, until).isPresent();
    }

    private static OptionalLong waitsFor(TableEdit table, byte[] thing, long from, long until) {
        OptionalLong holder = HeldSnapshots.newestIn(table, from, until);
        holder.ifPresent(
                held -> table.put(table.key(RowKind.WAITING).addLong(held).add(thing), TableEdit.NO_VALUE));
        return holder;
    }

    /** Its key in the retired queue. */
    private static byte[] thing(long until, byte kind, byte[] subject) {
        return new Key().addLong(until).addByte(kind).add(subject).bytes();
    }

    private static void retire(TableEdit table, byte[] thing) {
        table.put(table.key(RowKind.RETIRED).add(thing), TableEdit.NO_VALUE);
        noteRetired(table, Key.longAt(thing, 0));
    }

    private static void retire(TableEdit table, byte[] thing, long version) {
        retire(table, thing);
        if (version != 0) {
            byte[] subject = new Key().addLong(version).add(thing).bytes();
            TableTimers.set(table, DefinitionVersions.afterHolds(table), TableTimers.Action.CHECK_VERSION, subject);
        }
    }

    private static void noteRetired(TableEdit table, long until) {
        long oldest = table.row.getOldestRetired();
        table.row.setOldestRetired(oldest == 0 ? until : Math.min(oldest, until));
        if (until <= horizon(table)) {
            table.tidySoon();
        }
    }

    /** No retained snapshot needs a thing whose {@code until} is at most this. */
    private static long horizon(TableView table) {
        return table.isDropped() ? Long.MAX_VALUE : table.head().getFloor();
    }
}
