package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.HoldRequest;
import io.tallyhouse.catalog.protocol.tables.PinRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Pin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pins, and the holds that are taken for Iceberg engines. Both end by log time. */
public final class Leases {
    /** A hold is extended once in this fraction of its length: hourly, by default. */
    private static final int HOLD_EXTENSIONS = 25;

    /** They are kept in the table's own row, which every commit writes. */
    private static final int MAX_RESERVATIONS = 64;

    private Leases() {}

    /** Holds the head as an engine's load does, so that a drop costs no more than one after a load always has. */
    public static void keepPastDrop(TableEdit table, long keptMs) {
        hold(table, HoldRequest.getDefaultInstance(), keptMs);
        table.row.getTombstoneBuilder().setKeptUntilMs(table.now.logTimeMs() + keptMs);
    }

    public static Pin take(TableEdit table, TableCommand.TakePin request) {
        if (!request.getOfDropped()) {
            table.requireNotDropped();
        } else if (table.row.getTombstone().getKeptUntilMs() <= table.now.logTimeMs() || table.tenant.getDeleted()) {
            throw Failure.NO_SUCH_TABLE.because("Table does not exist: no dropped one has been kept");
        }
        if (request.getReserve() && table.follows(CommandRules.RELEASE_0_3)) {
            // A replace that is landing may have passed its check of reservations.
            table.requireNoLanding();
        }
        long snapshotId =
                request.hasSnapshotId() ? request.getSnapshotId() : table.head().getSnapshotId();
        SnapshotHistory.require(table, snapshotId, request.getOfDropped());
        long number = table.row.getLastPinNumber() + 1;
        boolean counted = !request.getHolder().isEmpty();
        if (counted) {
            PinCounts.requireBelow(table, request.getMaxHeld());
        }
        if (request.getReserve()) {
            if (table.row.getReservationsCount() >= MAX_RESERVATIONS) {
                throw Failure.UNAVAILABLE.because("%d pins already reserve the table".formatted(MAX_RESERVATIONS));
            }
            table.row.putReservations(number, snapshotId);
        }
        if (request.getPauseWritersMs() > 0) {
            WriterPauses.set(table, request.getPauseWritersMs());
        }
        table.row.setLastPinNumber(number);
        if (counted) {
            PinCounts.adjust(table, 1);
        }
        PinRow.Builder pin = PinRow.newBuilder()
                .setHolder(request.getHolder())
                .setSnapshotId(snapshotId)
                .setSchemaId(
                        request.hasSnapshotId() && snapshotId > 0
                                ? SnapshotHistory.snapshot(table, snapshotId).getSchemaId()
                                : table.head().getSchemaId());
        return describe(table, number, start(table, number, pin, request.getLeaseMs(), request.getLifeMs()));
    }

    /** No replace may remove a file that was added up to this snapshot. */
    public static long reservedThrough(TableView table) {
        return table.row.getReservationsMap().values().stream().reduce(0L, Math::max);
    }

    public static Pin renew(TableEdit table, TableCommand.RenewPin request) {
        PinRow pin = requireCurrent(table, request.getNumber());
        return describe(table, request.getNumber(), extend(table, request.getNumber(), pin, request.getLeaseMs()));
    }

    public static Pin find(TableView table, long number) {
        return describe(table, number, requireCurrent(table, number));
    }

    public static void release(TableEdit table, long number) {
        PinRow pin = stored(table, number);
        if (pin != null) {
            table.delete(key(table, number));
            table.delete(PinIndex.key(table.id.tenant(), table.id.serial(), number));
            table.row.removeReservations(number);
            if (!pin.getHolder().isEmpty()) {
                PinCounts.adjust(table, -1);
            }
            TableTimers.cancel(table, pin.getLeaseEndMs(), TableTimers.Action.END_PIN, subject(number));
            HeldSnapshots.adjust(table, pin.getSnapshotId(), -1, 0);
        }
    }

    /** Ends up to {@code limit} pins and holds, and says how many. */
    public static int releaseAll(TableEdit table, int limit) {
        List<ScannedRow> pins = table.take(table.key(RowKind.PIN), limit);
        pins.forEach(pin -> release(table, pin.number()));
        return pins.size();
    }

    /** Whether {@link #hold} would change nothing. It refuses what {@code hold} refuses. */
    public static boolean isHeld(TableView table, HoldRequest request) {
        long snapshotId = snapshotOf(table, request);
        SnapshotHistory.require(table, snapshotId, true);
        if (!SnapshotHistory.isListed(table, snapshotId)) {
            // An expired snapshot stays only for those who already had it, so reading it must not prolong it.
            return true;
        }
        table.requireNotDropped();
        PinRow hold = stored(table, holdNumber(snapshotId));
        return hold != null && hold.getLeaseEndMs() >= table.now.logTimeMs() + withMargin(table.policy.getHoldMs(), 1);
    }

    public static void hold(TableEdit table, HoldRequest request) {
        hold(table, request, table.policy.getHoldMs());
    }

    private static void hold(TableEdit table, HoldRequest request, long holdMs) {
        if (isHeld(table, request)) {
            return;
        }
        long snapshotId = snapshotOf(table, request);
        long leaseMs = withMargin(holdMs, 2);
        PinRow hold = stored(table, holdNumber(snapshotId));
        if (hold == null) {
            PinRow.Builder pin = PinRow.newBuilder().setSnapshotId(snapshotId);
            start(table, holdNumber(snapshotId), pin, leaseMs, Long.MAX_VALUE - table.now.logTimeMs());
        } else {
            extend(table, holdNumber(snapshotId), hold, leaseMs);
        }
        Sweeps.allowWritesUntil(table, table.now.logTimeMs() + leaseMs);
    }

    private static long withMargin(long holdMs, int margins) {
        return holdMs + margins * holdMs / HOLD_EXTENSIONS;
    }

    private static long snapshotOf(TableView table, HoldRequest request) {
        return request.hasSnapshotId() ? request.getSnapshotId() : table.head().getSnapshotId();
    }

    /** Negative, so that no tenant's pin has it. */
    private static long holdNumber(long snapshotId) {
        return ~snapshotId;
    }

    private static PinRow start(TableEdit table, long number, PinRow.Builder pin, long leaseMs, long lifeMs) {
        HeldSnapshots.adjust(table, pin.getSnapshotId(), 1, 0);
        table.put(PinIndex.key(table.id.tenant(), table.id.serial(), number), TableRows.NO_VALUE);
        return extend(
                table, number, pin.setLifeEndMs(table.now.logTimeMs() + lifeMs).build(), leaseMs);
    }

    private static PinRow extend(TableEdit table, long number, PinRow pin, long leaseMs) {
        long endMs = Math.max(pin.getLeaseEndMs(), Math.min(table.now.logTimeMs() + leaseMs, pin.getLifeEndMs()));
        if (pin.getLeaseEndMs() != 0) {
            TableTimers.cancel(table, pin.getLeaseEndMs(), TableTimers.Action.END_PIN, subject(number));
        }
        TableTimers.set(table, endMs, TableTimers.Action.END_PIN, subject(number));
        PinRow extended = pin.toBuilder()
                .setLeaseEndMs(endMs)
                .setLeaseEndWallMs(table.now.wallTimeMs() + endMs - table.now.logTimeMs())
                .build();
        table.put(key(table, number), extended);
        return extended;
    }

    private static PinRow requireCurrent(TableView table, long number) {
        if (number < 1 || number > table.row.getLastPinNumber()) {
            throw Failure.NOT_FOUND.because("there is no such pin");
        }
        PinRow pin = stored(table, number);
        if (pin == null || pin.getLeaseEndMs() < table.now.logTimeMs() || table.tenant.getDeleted()) {
            throw Failure.EXPIRED.because("the pin has ended");
        }
        return pin;
    }

    private static Pin describe(TableView table, long number, PinRow pin) {
        return Pin.newBuilder()
                .setNumber(number)
                .setSnapshot(SnapshotHistory.snapshot(table, pin.getSnapshotId()))
                .setExpiresAtMs(pin.getLeaseEndWallMs())
                .setSchemaId(pin.getSchemaId())
                .setHolder(pin.getHolder())
                .setReservedThrough(reservedThrough(table))
                .build();
    }

    private static @Nullable PinRow stored(TableView table, long number) {
        return table.find(key(table, number), PinRow.parser());
    }

    private static byte[] subject(long number) {
        return Longs.toByteArray(number);
    }

    private static Key key(TableView table, long number) {
        return table.key(RowKind.PIN).addLong(number);
    }
}
