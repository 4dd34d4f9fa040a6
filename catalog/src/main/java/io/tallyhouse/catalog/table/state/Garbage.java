package io.tallyhouse.catalog.table.state;

import static java.nio.charset.StandardCharsets.UTF_8;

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
final class Garbage {
    /** The subject is an entry key. */
    private static final byte FILE = 'f';
    /** The subject is a path. */
    private static final byte OBJECT = 'o';
    /** The subject is a rendering's key. */
    private static final byte RENDERING = 'r';

    private Garbage() {}

    static void retireFile(TableEdit table, byte[] entryKey, long removedSnapshot) {
        retire(table, removedSnapshot, FILE, entryKey);
    }

    static void retireObject(TableEdit table, String path, long until) {
        retire(table, until, OBJECT, path.getBytes(UTF_8));
    }

    static void retireRendering(TableEdit table, Key rendering, long snapshotId) {
        retire(table, snapshotId + 1, RENDERING, Key.tail(rendering.bytes(), Key.TABLE_PREFIX_BYTES));
    }

    /** Called when a snapshot's last pin or tag goes. Nothing waits for one that is still retained. */
    static void reconsider(TableEdit table, long snapshotId) {
        if (!History.isRetained(table, snapshotId)) {
            table.put(table.key(RowKind.RELEASED).addLong(snapshotId), TableEdit.NO_VALUE);
            table.row.setReleasedSnapshots(table.row.getReleasedSnapshots() + 1);
            table.tidySoon();
        }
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

    private static void judgeReleased(TableEdit table, Row released, StepBudget budget) {
        int limit = budget.filesLeft();
        List<Row> waiting = table.take(table.key(RowKind.WAITING).addLong(released.number()), limit);
        for (Row thing : waiting) {
            table.delete(thing);
            judgeOne(table, Key.tail(thing.suffix(), Long.BYTES));
        }
        if (waiting.size() < limit) {
            table.delete(released);
            table.row.setReleasedSnapshots(table.row.getReleasedSnapshots() - 1);
        }
        budget.spend(1 + waiting.size() * StepBudget.FILE);
    }

    private static void judgeRetired(TableEdit table, StepBudget budget) {
        byte[] from =
                table.key(RowKind.RETIRED).addLong(table.row.getOldestRetired()).bytes();
        List<Row> queue = table.take(from, table.key(RowKind.RETIRED).end(), budget.filesLeft() + 1);
        table.row.setOldestRetired(0);
        for (Row thing : queue) {
            if (thing.number() > horizon(table) || budget.isSpent()) {
                noteRetired(table, thing.number());
                return;
            }
            table.delete(thing);
            judgeOne(table, thing.suffix());
            budget.spend(StepBudget.FILE);
        }
    }

    /** @param thing its key in the retired queue: until, kind, subject */
    private static void judgeOne(TableEdit table, byte[] thing) {
        long until = Key.longAt(thing, 0);
        byte[] subject = Key.tail(thing, Long.BYTES + 1);
        switch (thing[Long.BYTES]) {
            case FILE -> {
                if (!waits(table, thing, EntryKeys.addedSnapshot(subject), until)) {
                    Entries.discard(table, subject);
                }
            }
            case RENDERING -> {
                if (!waits(table, thing, until - 1, until)) {
                    table.delete(table.key(RowKind.RENDERING).add(subject));
                }
            }
            case OBJECT -> {
                String path = new String(subject, UTF_8);
                PathRow object = Objects.requireNonNull(table.path(path));
                if (object.getUntilSnapshot() > until) {
                    retireObject(table, path, object.getUntilSnapshot());
                } else if (!waits(table, thing, object.getFromSnapshot(), until)) {
                    KnownObjects.doom(table, path, object);
                }
            }
            default -> throw new IllegalStateException("unknown kind of retired thing");
        }
    }

    private static boolean waits(TableEdit table, byte[] thing, long from, long until) {
        OptionalLong holder = HeldSnapshots.newestIn(table, from, until);
        holder.ifPresent(
                held -> table.put(table.key(RowKind.WAITING).addLong(held).add(thing), TableEdit.NO_VALUE));
        return holder.isPresent();
    }

    private static void retire(TableEdit table, long until, byte kind, byte[] subject) {
        table.put(table.key(RowKind.RETIRED).addLong(until).addByte(kind).add(subject), TableEdit.NO_VALUE);
        noteRetired(table, until);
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
