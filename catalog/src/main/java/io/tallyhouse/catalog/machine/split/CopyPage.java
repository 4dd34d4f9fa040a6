package io.tallyhouse.catalog.machine.split;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Arrival;
import io.tallyhouse.catalog.protocol.tables.CopiedRows;
import io.tallyhouse.catalog.protocol.tables.CopyPosition;
import io.tallyhouse.catalog.protocol.tables.Departure;
import io.tallyhouse.catalog.protocol.tables.TenantRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Rows;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the next rows that a child needs, as they are now. No two pages are of one moment, and none need be: a row that is
 * written after it was read is among the {@link ChangedKeys}, and is read again.
 */
final class CopyPage {
    static final byte[] END_OF_ROWS = {(byte) 0xFF};

    /** A page is one query on a leader that is serving, and then one command. */
    private static final int PAGE_BYTES = 512 << 10;

    /** The changes must be copied faster than a busy shard makes them, however long each round takes. */
    private static final int CHANGES_BYTES = 2 << 20;

    /** What looking at a key costs, as a share of the page. */
    private static final int KEY_BYTES = 96;

    private final Rows rows;
    private final boolean handedOver;
    private final CopiedRows.Builder page;
    private final CopyPosition.Builder next;
    private int room = PAGE_BYTES;

    private CopyPage(Rows rows, boolean handedOver, Arrival arrival) {
        this.handedOver = handedOver;
        this.rows = rows;
        this.page = CopiedRows.newBuilder().setAttempt(arrival.getAttempt()).setFrom(arrival.getCopied());
        this.next = arrival.getCopied().toBuilder();
    }

    static CopiedRows read(Rows rows, Departure departure, Arrival arrival) {
        CopyPage reader = new CopyPage(rows, departure.hasHandover(), arrival);
        if (arrival.getCopied().getScanned()) {
            reader.readChanges();
        } else {
            reader.scan(departure.getSplit());
        }
        return reader.page.setNext(reader.next).build();
    }

    private void scan(ShardSplit split) {
        try (Rows.Cursor cursor = rows.scan(next.getKey().toByteArray(), END_OF_ROWS)) {
            while (cursor.valid()) {
                byte[] key = cursor.key();
                if (!next.getKey().equals(ByteString.copyFrom(key))) {
                    next.clear().setKey(ByteString.copyFrom(key));
                }
                if (room <= 0) {
                    return;
                }
                room -= KEY_BYTES;
                switch (RowOwner.of(key)) {
                    case RowOwner.ThisShard own -> cursor.seek(own.end());
                    case RowOwner.OneTable table
                    when !ShardSplits.covers(split, table.hash()) -> cursor.seek(table.end());
                    default -> {
                        if (!add(key, cursor.value())) {
                            return;
                        }
                        cursor.next();
                    }
                }
            }
        }
        next.clear().setScanned(true);
    }

    private void readChanges() {
        room = CHANGES_BYTES;
        Set<ByteString> added = new HashSet<>();
        try (Rows.Cursor changes = ChangedKeys.from(rows, next.getChange())) {
            for (; changes.valid() && room > 0; changes.next()) {
                byte[] key = changes.value();
                boolean isFirst = added.add(ByteString.copyFrom(key));
                // A busy row is here many times, and the copying must outrun its writers.
                room -= isFirst ? KEY_BYTES : KEY_BYTES / 8;
                if (isFirst && !add(key, rows.get(key))) {
                    return;
                }
                next.setChange(next.getChange() + 1);
            }
            page.setCaughtUp(!changes.valid());
        }
    }

    /** Returns whether the row is now whole. One that has changed since its last piece begins again. */
    private boolean add(byte[] key, byte @Nullable [] stored) {
        byte[] value = stored == null ? null : forTheChild(key, stored);
        if (RowOwner.of(key) instanceof RowOwner.Unknown) {
            throw Failure.UNSUPPORTED.because("the shard has a kind of row that a split does not know");
        }
        CopiedRows.Row.Builder row = page.addRowsBuilder().setKey(ByteString.copyFrom(key));
        if (value != null) {
            int checksum = value.length > PAGE_BYTES
                    ? Hashing.crc32c().hashBytes(value).asInt()
                    : 0;
            int offset = value.length > PAGE_BYTES && checksum == next.getChecksum() ? next.getOffset() : 0;
            int length = Math.min(value.length - offset, PAGE_BYTES);
            row.setValue(ByteString.copyFrom(value, offset, length)).setOffset(offset);
            room -= length;
            if (offset + length < value.length) {
                row.setMore(true);
                next.setOffset(offset + length).setChecksum(checksum);
                return false;
            }
        }
        room -= key.length;
        next.clearOffset().clearChecksum();
        return true;
    }

    /** A tenant's change that has come since the handover has been told only to the tables that stayed. */
    private byte[] forTheChild(byte[] key, byte[] value) {
        return handedOver && ShardTenants.isKey(key)
                ? StoredMessages.parse(TenantRow.parser(), value).toBuilder()
                        .setWakeFromSerial(0)
                        .build()
                        .toByteArray()
                : value;
    }
}
