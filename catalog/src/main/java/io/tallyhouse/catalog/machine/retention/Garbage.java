package io.tallyhouse.catalog.machine.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.machine.files.Chunk;
import io.tallyhouse.catalog.machine.files.ChunkRows;
import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.RetiredQueue;
import io.tallyhouse.catalog.machine.files.Runs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.PathRow;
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

    private Garbage() {}

    public static void retireMarker(TableEdit table, Key row, long from, long until) {
        RetiredQueue.add(
                table,
                RetiredQueue.thing(
                        until,
                        RetiredQueue.MARKER,
                        new Key()
                                .addLong(from)
                                .add(Key.tail(row.bytes(), Key.TABLE_PREFIX_BYTES))
                                .bytes()));
    }

    /** @param version if not zero, the thing goes with this version of the definition at the latest */
    static void retireObject(TableEdit table, String path, long until, long version) {
        retire(table, RetiredQueue.thing(until, RetiredQueue.OBJECT, path.getBytes(UTF_8)), version);
    }

    static void retireRendering(TableEdit table, Key rendering, long snapshotId, long version) {
        retire(
                table,
                RetiredQueue.thing(
                        snapshotId + 1, RetiredQueue.RENDERING, Key.tail(rendering.bytes(), Key.TABLE_PREFIX_BYTES)),
                version);
    }

    public static void retireSchema(TableEdit table, int id, long until) {
        RetiredQueue.add(table, RetiredQueue.thing(until, RetiredQueue.SCHEMA, Ints.toByteArray(id)));
    }

    public static boolean schemaWaits(TableEdit table, int id, long from, long until) {
        return waits(table, RetiredQueue.thing(until, RetiredQueue.SCHEMA, Ints.toByteArray(id)), from, until);
    }

    /**
     * The floor never passes a head that does not move, such as a view's. So a thing that shows one version of the
     * definition is looked at once a hold's length, and taken out of the queue when that version has gone.
     *
     * @param subject the version, then the thing
     */
    public static void checkVersion(TableEdit table, byte[] subject) {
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
            table.put(table.key(RowKind.RELEASED).addLong(snapshotId), TableRows.NO_VALUE);
            table.row.setReleasedSnapshots(table.row.getReleasedSnapshots() + 1);
            table.tidySoon();
        }
    }

    /** Whether anything, such as a stored manifest, waits for just this snapshot to expire. */
    public static boolean endsWith(TableView table, long snapshotId) {
        return !table.take(table.key(RowKind.RETIRED).addLong(snapshotId + 1), 1)
                .isEmpty();
    }

    static boolean isJudgementDue(TableView table) {
        long oldest = table.row.getOldestRetired();
        return table.row.getReleasedSnapshots() > 0 || (oldest != 0 && oldest <= RetiredQueue.horizon(table));
    }

    public static void judge(TableEdit table, StepBudget budget) {
        int most = (int) Math.min(table.row.getReleasedSnapshots(), budget.left());
        if (most > 0) {
            for (ScannedRow released : table.take(table.key(RowKind.RELEASED), most)) {
                if (!budget.isSpent()) {
                    judgeReleased(table, released, budget);
                }
            }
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
            if (thing.number() > RetiredQueue.horizon(table) || budget.isSpent()) {
                RetiredQueue.noteRetired(table, thing.number());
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
            case RetiredQueue.CHUNK -> {
                Chunk chunk = table.chunks.require(subject, RowKind.REMOVED);
                OptionalLong holder =
                        waitsFor(table, thing, chunk.removedBy(until).getFirst().addedSnapshot(), until);
                return ChunkRows.discard(table, chunk, until, holder.orElse(0));
            }
            case RetiredQueue.RUN -> {
                Runs.Run run = Runs.find(table, until);
                OptionalLong holder = waitsFor(table, thing, run.firstAdded(), until);
                return StepBudget.FILE + Runs.discard(table, run, holder.orElse(0));
            }
            case RetiredQueue.RENDERING -> {
                if (!holdersNeedIt || !waits(table, thing, until - 1, until)) {
                    table.delete(table.key(RowKind.RENDERING).add(subject));
                }
            }
            case RetiredQueue.OBJECT -> {
                String path = new String(subject, UTF_8);
                PathRow object = Objects.requireNonNull(table.path(path));
                if (object.getUntilSnapshot() > until) {
                    retireObject(table, path, object.getUntilSnapshot(), 0);
                } else if (!holdersNeedIt || !waits(table, thing, object.getFromSnapshot(), until)) {
                    KnownObjects.doom(table, path, object);
                }
            }
            case RetiredQueue.MARKER -> {
                if (!waits(table, thing, Key.longAt(subject, 0), until)) {
                    table.delete(table.key(RowKind.FORMER_MARKER).add(Key.tail(subject, Long.BYTES)));
                }
            }
            case RetiredQueue.SCHEMA -> Schemas.judge(table, Ints.fromByteArray(subject), until);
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
                held -> table.put(table.key(RowKind.WAITING).addLong(held).add(thing), TableRows.NO_VALUE));
        return holder;
    }

    private static void retire(TableEdit table, byte[] thing, long version) {
        RetiredQueue.add(table, thing);
        if (version != 0) {
            byte[] subject = new Key().addLong(version).add(thing).bytes();
            TableTimers.set(table, DefinitionVersions.afterHolds(table), TableTimers.Action.CHECK_VERSION, subject);
        }
    }
}
