package io.tallyhouse.replication;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;

/** Records the first steps of a state machine in a file, if the property {@code record-commands} names a directory. */
public final class CommandTape implements StateMachine {
    private static final int MAX_BYTES = 150_000;

    /** A command, or a rebuild if that is empty. Every other rebuild is played as one that suspends access. */
    public record Step(LogPosition position, ByteString command, long rebuildGapMs) {
        public static Step read(DataInputStream in) throws IOException {
            return new Step(
                    new LogPosition(in.readLong(), in.readLong(), in.readLong()),
                    ByteString.copyFrom(in.readNBytes(in.readInt())),
                    in.readLong());
        }

        public void write(DataOutputStream out) throws IOException {
            out.writeLong(position.index());
            out.writeLong(position.logTimeMs());
            out.writeLong(position.wallTimeMs());
            out.writeInt(command.size());
            command.writeTo(out);
            out.writeLong(rebuildGapMs);
        }

        public ByteString play(StateMachine machine, WritableRows rows) {
            if (!command.isEmpty()) {
                return machine.apply(command, position, rows);
            }
            machine.rebuilt(Duration.ofMillis(rebuildGapMs), position, rows);
            if (position.index() % 2 == 0) {
                machine.suspendAccess(position, rows);
            }
            return ByteString.EMPTY;
        }
    }

    private final StateMachine machine;
    private final Path file;
    private long bytes;

    private CommandTape(StateMachine machine, Path file) {
        this.machine = machine;
        this.file = file;
    }

    static StateMachine ifAskedFor(StateMachine machine) {
        String directory = System.getProperty("record-commands");
        return directory == null
                ? machine
                : new CommandTape(machine, Path.of(directory, UUID.randomUUID().toString()));
    }

    @Override
    public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
        append(new Step(position, command, 0));
        return machine.apply(command, position, rows);
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        return machine.query(query, position, rows);
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        append(new Step(position, ByteString.EMPTY, gap.toMillis()));
        machine.rebuilt(gap, position, rows);
    }

    @Override
    public void suspendAccess(LogPosition position, WritableRows rows) {
        machine.suspendAccess(position, rows);
    }

    private void append(Step step) {
        bytes += step.command().size();
        if (bytes <= MAX_BYTES) {
            try {
                ByteArrayOutputStream encoded = new ByteArrayOutputStream();
                step.write(new DataOutputStream(encoded));
                Files.write(file, encoded.toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        }
    }
}
