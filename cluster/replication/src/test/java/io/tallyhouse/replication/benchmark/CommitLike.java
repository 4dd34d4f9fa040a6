package io.tallyhouse.replication.benchmark;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Costs about what a catalog commit does: six look-ups, half of absent keys, and seven writes. */
final class CommitLike implements StateMachine {
    private static final int TABLES = 1250;

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        byte[] bytes = command.toByteArray();
        long id = ByteBuffer.wrap(bytes).getLong();
        int table = Math.floorMod(id, TABLES);
        byte[] head = rows.get(key(table, 'h', 0));
        long snapshot = head == null ? 1 : Longs.fromByteArray(head) + 1;
        rows.get(key(table, 't', 0));
        rows.get(key(table, 's', snapshot - 1));
        rows.get(key(table, 'k', id));
        rows.get(key(table, 'f', id));
        rows.get(key(table, 'd', id));
        rows.put(key(table, 'h', 0), Arrays.copyOf(Longs.toByteArray(snapshot), 100));
        rows.put(key(table, 't', 0), Arrays.copyOf(bytes, 200));
        rows.put(key(table, 's', snapshot), Arrays.copyOf(bytes, 50));
        rows.put(key(table, 'e', snapshot), bytes);
        rows.put(key(table, 'k', id), Longs.toByteArray(snapshot));
        rows.put(key(table, 'f', id), Longs.toByteArray(snapshot));
        rows.put(key(table, 'w', position.logTimeMs()), new byte[0]);
        return ByteString.copyFrom(Longs.toByteArray(snapshot));
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        throw Failure.UNSUPPORTED.because("the benchmark only writes");
    }

    private static byte[] key(int table, char kind, long id) {
        return ByteBuffer.allocate(25)
                .putLong(1)
                .putLong(table)
                .put((byte) kind)
                .putLong(id)
                .array();
    }
}
