package io.tallyhouse.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A state machine whose commands each add one numbered row, so that a lost or repeated command shows. */
final class LedgerMachine implements StateMachine {
    static final String POISON = "poison";
    /** Followed by a number, it deletes that row. */
    static final String FORGET = "forget ";

    static final long JUMP = 1_000;

    /** A query for this number gets the hours of the last rebuild's gap. */
    static final long GAP = -1;

    private static final byte[] COUNT = {'c'};

    private final Runnable beforeCommand;

    LedgerMachine() {
        this(() -> {});
    }

    LedgerMachine(Runnable beforeCommand) {
        this.beforeCommand = beforeCommand;
    }

    /** A command's place among all commands, and its position. */
    record Receipt(long number, LogPosition position) {
        static Receipt of(ByteString reply) {
            ByteBuffer bytes = reply.asReadOnlyByteBuffer();
            return new Receipt(bytes.getLong(), new LogPosition(bytes.getLong(), bytes.getLong(), bytes.getLong()));
        }
    }

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        beforeCommand.run();
        long number = count(rows) + 1;
        rows.put(COUNT, Longs.toByteArray(number));
        rows.put(key(number), command.toByteArray());
        if (command.equals(ByteString.copyFromUtf8(POISON))) {
            throw new IllegalStateException("poisoned");
        }
        if (command.startsWith(ByteString.copyFromUtf8(FORGET))) {
            rows.delete(key(Long.parseLong(command.toStringUtf8().substring(FORGET.length()))));
        }
        return receipt(number, position);
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        rows.put(COUNT, Longs.toByteArray(count(rows) + JUMP));
        rows.put(key(GAP), Long.toString(gap.toHours()).getBytes(UTF_8));
    }

    /** An empty query gets the last receipt, and a number gets that command. */
    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        if (query.isEmpty()) {
            return receipt(count(rows), position);
        }
        byte[] command = rows.get(key(Long.parseLong(query.toStringUtf8())));
        if (command == null) {
            throw Failure.NOT_FOUND.because("no such command");
        }
        return ByteString.copyFrom(command);
    }

    private static long count(Rows rows) {
        byte[] count = rows.get(COUNT);
        return count == null ? 0 : Longs.fromByteArray(count);
    }

    /** Every other row is bulky, so that whatever copies, saves or erases rows is tried on both kinds. */
    static byte[] key(long number) {
        return ByteBuffer.allocate(9)
                .put(number % 2 == 0 ? Rows.BULKY : (byte) 'r')
                .putLong(number)
                .array();
    }

    private static ByteString receipt(long number, LogPosition position) {
        return ByteString.copyFrom(ByteBuffer.allocate(32)
                .putLong(number)
                .putLong(position.index())
                .putLong(position.logTimeMs())
                .putLong(position.wallTimeMs())
                .flip());
    }
}
