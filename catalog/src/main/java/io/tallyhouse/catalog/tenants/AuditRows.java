package io.tallyhouse.catalog.tenants;

import io.tallyhouse.catalog.home.HomeKeys;
import io.tallyhouse.catalog.home.HomeRows;
import io.tallyhouse.catalog.home.proto.AuditEntry;
import io.tallyhouse.catalog.home.proto.AuditListing;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** The audit logs: rings of numbered rows. A tenant has two, so that a flood of DDL cannot push out an admin's act. */
public final class AuditRows {
    public static final int KEPT_ENTRIES = 10_000;
    static final int MAX_TEXT_CHARS = 512;
    static final String DONE = "done";

    /** The tenant number of the operator's own log, which the registry's shard keeps. */
    static final int CLUSTER = 0;

    /** The newest entry's number, and the gaps that rebuilds have left before it. */
    private record Numbering(long newest, IdLine ids) {
        static Numbering read(int tenant, AuditEntry.Log log, Rows rows) {
            ByteBuffer stored = ByteBuffer.wrap(
                    Objects.requireNonNullElse(rows.get(HomeKeys.audit(tenant, log, 0)), new byte[Long.BYTES]));
            long newest = stored.getLong();
            IdLine ids = new IdLine(List.of());
            while (stored.hasRemaining()) {
                ids = ids.skipping(stored.getLong(), stored.getLong());
            }
            return new Numbering(newest, ids);
        }

        Numbering next(long floor) {
            IdLine moved = floor > newest ? ids.skipping(newest, floor) : ids;
            return new Numbering(moved.next(newest), moved);
        }

        long count() {
            return ids.position(newest);
        }

        boolean keeps(long sequence) {
            return sequence <= newest && !ids.isSkipped(sequence) && ids.position(sequence) > count() - KEPT_ENTRIES;
        }

        byte[] toBytes() {
            ByteBuffer stored = ByteBuffer.allocate(
                            Long.BYTES * (1 + 2 * ids.gaps().size()))
                    .putLong(newest);
            ids.gaps().forEach(gap -> stored.putLong(gap.getAfter()).putLong(gap.getThrough()));
            return stored.array();
        }
    }

    private AuditRows() {}

    static AuditEntry.Builder admin(String action, String subject) {
        return AuditEntry.newBuilder().setAction(action).setSubject(subject).setOutcome(DONE);
    }

    public static AuditEntry.Builder ddl(String action, String subject) {
        return admin(action, subject).setLog(AuditEntry.Log.DDL);
    }

    public static AuditEntry add(HomeCommand command, AuditEntry.Builder act, LogPosition position, WritableRows rows) {
        return add(command.getTenant(), act.setActor(command.getActor()), position, rows);
    }

    public static AuditEntry add(int tenant, AuditEntry.Builder act, LogPosition position, WritableRows rows) {
        Numbering numbering = Numbering.read(tenant, act.getLog(), rows)
                .next(HomeRows.idFloor(rows).value());
        AuditEntry entry = act.setSequence(numbering.newest())
                .setTimeMs(position.wallTimeMs())
                .setSubject(shortened(act.getSubject()))
                .setDetail(shortened(act.getDetail()))
                .build();
        rows.put(HomeKeys.audit(tenant, act.getLog(), 0), numbering.toBytes());
        put(tenant, entry, numbering, rows);

        return entry;
    }

    /** For acts that take effect elsewhere: the entry is written first, and gets its outcome later. */
    public static HomeReply write(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        AuditEntry entry = command.getAudit();
        if (tenant != CLUSTER) {
            AccountRows.requireLive(tenant, rows);
        }
        Numbering numbering = Numbering.read(tenant, entry.getLog(), rows);
        if (entry.getSequence() == 0) {
            entry = add(command, entry.toBuilder(), position, rows);
        } else if (numbering.keeps(entry.getSequence())) {
            put(tenant, entry, numbering, rows);
        }
        return HomeReply.newBuilder().addAuditEntries(entry).build();
    }

    /** A page ends where the ring does. */
    public static HomeReply list(int tenant, AuditListing listing, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        Numbering numbering = Numbering.read(tenant, listing.getLog(), rows);
        long newest = numbering.count();
        long after =
                Math.clamp(numbering.ids().position(listing.getAfter()), Math.max(0, newest - KEPT_ENTRIES), newest);
        long first = slot(after + 1);
        long count = Math.min(listing.getLimit(), newest - after);
        try (Rows.Cursor cursor = rows.scan(
                HomeKeys.audit(tenant, listing.getLog(), first),
                HomeKeys.audit(tenant, listing.getLog(), first + count))) {
            for (; cursor.valid(); cursor.next()) {
                reply.addAuditEntries(HomeRows.parse(AuditEntry.parser(), cursor.value()));
            }
        }
        return reply.setMore(after + reply.getAuditEntriesCount() < newest).build();
    }

    /** It cuts the middle, since a long name ends in its most telling part. */
    static String shortened(String text) {
        if (text.codePointCount(0, text.length()) <= MAX_TEXT_CHARS) {
            return text;
        }
        int half = MAX_TEXT_CHARS / 2 - 1;
        return text.substring(0, text.offsetByCodePoints(0, half)) + ".."
                + text.substring(text.offsetByCodePoints(text.length(), -half));
    }

    private static void put(int tenant, AuditEntry entry, Numbering numbering, WritableRows rows) {
        rows.put(
                HomeKeys.audit(tenant, entry.getLog(), slot(numbering.ids().position(entry.getSequence()))),
                entry.toByteArray());
    }

    /** A new entry overwrites the oldest, so a full log costs what an empty one does, and leaves no tombstones. */
    private static long slot(long position) {
        return (position - 1) % KEPT_ENTRIES + 1;
    }
}
