package io.tallyhouse.catalog.home;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.home.proto.AuditEntry;
import io.tallyhouse.catalog.home.proto.AuditListing;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/** The audit logs: rings of numbered rows. A tenant has two, so that a flood of DDL cannot push out an admin's act. */
final class AuditRows {
    static final int KEPT_ENTRIES = 10_000;
    static final int MAX_TEXT_CHARS = 512;
    static final String DONE = "done";

    /** The tenant number of the operator's own log, which the registry's shard keeps. */
    static final int CLUSTER = 0;

    private AuditRows() {}

    static AuditEntry.Builder admin(String action, String subject) {
        return AuditEntry.newBuilder().setAction(action).setSubject(subject).setOutcome(DONE);
    }

    static AuditEntry.Builder ddl(String action, String subject) {
        return admin(action, subject).setLog(AuditEntry.Log.DDL);
    }

    static AuditEntry add(HomeCommand command, AuditEntry.Builder act, LogPosition position, WritableRows rows) {
        return add(command.getTenant(), act.setActor(command.getActor()), position, rows);
    }

    static AuditEntry add(int tenant, AuditEntry.Builder act, LogPosition position, WritableRows rows) {
        long sequence = newest(tenant, act.getLog(), rows) + 1;
        AuditEntry entry = act.setSequence(sequence)
                .setTimeMs(position.wallTimeMs())
                .setSubject(shortened(act.getSubject()))
                .setDetail(shortened(act.getDetail()))
                .build();
        rows.put(HomeKeys.audit(tenant, act.getLog(), 0), Longs.toByteArray(sequence));
        put(tenant, entry, rows);

        return entry;
    }

    /** For acts that take effect elsewhere: the entry is written first, and gets its outcome later. */
    static HomeReply write(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        AuditEntry entry = command.getAudit();
        if (tenant != CLUSTER) {
            AccountRows.requireLive(tenant, rows);
        }
        if (entry.getSequence() == 0) {
            entry = add(command, entry.toBuilder(), position, rows);
        } else if (entry.getSequence() > newest(tenant, entry.getLog(), rows) - KEPT_ENTRIES) {
            put(tenant, entry, rows);
        }
        return HomeReply.newBuilder().addAuditEntries(entry).build();
    }

    /** A page ends where the ring does. */
    static HomeReply list(int tenant, AuditListing listing, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        long newest = newest(tenant, listing.getLog(), rows);
        long after = Math.clamp(listing.getAfter(), Math.max(0, newest - KEPT_ENTRIES), newest);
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

    private static void put(int tenant, AuditEntry entry, WritableRows rows) {
        rows.put(HomeKeys.audit(tenant, entry.getLog(), slot(entry.getSequence())), entry.toByteArray());
    }

    private static long newest(int tenant, AuditEntry.Log log, Rows rows) {
        byte[] counter = rows.get(HomeKeys.audit(tenant, log, 0));
        return counter == null ? 0 : Longs.fromByteArray(counter);
    }

    /** A new entry overwrites the oldest, so a full log costs what an empty one does, and leaves no tombstones. */
    private static long slot(long sequence) {
        return (sequence - 1) % KEPT_ENTRIES + 1;
    }
}
