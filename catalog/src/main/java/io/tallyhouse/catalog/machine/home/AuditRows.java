package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.AuditEntries;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.AuditListing;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** The audit logs: rings of numbered rows. A tenant has two, so that a flood of DDL cannot push out an admin's act. */
public final class AuditRows {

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
            return sequence <= newest
                    && !ids.isSkipped(sequence)
                    && ids.position(sequence) > count() - AuditEntries.KEPT_ENTRIES;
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
        return AuditEntry.newBuilder().setAction(action).setSubject(subject).setOutcome(AuditEntries.DONE);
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
                .setSubject(AuditEntries.shortened(act.getSubject()))
                .setDetail(AuditEntries.shortened(act.getDetail()))
                .build();
        rows.put(HomeKeys.audit(tenant, act.getLog(), 0), numbering.toBytes());
        put(tenant, entry, numbering, rows);

        return entry;
    }

    /** For acts that take effect elsewhere: the entry is written first, and gets its outcome later. */
    public static HomeReply write(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        AuditEntry entry = command.getAudit();
        if (tenant != AuditEntries.CLUSTER) {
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
        long after = Math.clamp(
                numbering.ids().position(listing.getAfter()), Math.max(0, newest - AuditEntries.KEPT_ENTRIES), newest);
        long first = slot(after + 1);
        long count = Math.min(listing.getLimit(), newest - after);
        try (Rows.Cursor cursor = rows.scan(
                HomeKeys.audit(tenant, listing.getLog(), first),
                HomeKeys.audit(tenant, listing.getLog(), first + count))) {
            for (; cursor.valid(); cursor.next()) {
                reply.addAuditEntries(StoredMessages.parse(AuditEntry.parser(), cursor.value()));
            }
        }
        return reply.setMore(after + reply.getAuditEntriesCount() < newest).build();
    }

    private static void put(int tenant, AuditEntry entry, Numbering numbering, WritableRows rows) {
        rows.put(
                HomeKeys.audit(tenant, entry.getLog(), slot(numbering.ids().position(entry.getSequence()))),
                entry.toByteArray());
    }

    /** A new entry overwrites the oldest, so a full log costs what an empty one does, and leaves no tombstones. */
    private static long slot(long position) {
        return (position - 1) % AuditEntries.KEPT_ENTRIES + 1;
    }
}
