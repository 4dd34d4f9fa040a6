package io.tallyhouse.simulation.disk;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.RowBuffer;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.rows.Database;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.simulation.world.Chance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Stands in for RocksDB, which cannot run on a simulated disk. Like it, a database loses what was not flushed, flushes
 * when it likes, needs room to open, and takes no more writes after a flush has failed.
 */
public record FileDatabases(Chance chance) implements Databases {
    @Override
    public Database create(Path directory) {
        return new FileDatabase(directory, new VersionedRows());
    }

    @Override
    public Database open(Path directory) {
        VersionedRows rows = new VersionedRows();
        DatabaseFile.read(directory, rows.at(0));
        try {
            Files.write(directory.resolve("options"), new byte[1]);
            Disk.sync(directory);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return new FileDatabase(directory, rows);
    }

    @Override
    public void close() {}

    private final class FileDatabase implements Database {
        private final Path directory;
        private final VersionedRows rows;
        private final RowBuffer buffer;
        private long storedVersion;
        private long flushedVersion;
        private UncheckedIOException failure;
        private boolean closed;

        FileDatabase(Path directory, VersionedRows rows) {
            this.directory = directory;
            this.rows = rows;
            // Replicas must agree however much each of them has cached.
            this.buffer = new RowBuffer(
                    rows.at(Long.MAX_VALUE),
                    2_000L << Math.floorMod(directory.toString().hashCode() + rows.size(), 6));
        }

        @Override
        public ByteString run(Function<WritableRows, ByteString> command) {
            requireOpen();
            return command.apply(buffer);
        }

        @Override
        public boolean isFull() {
            return chance.oneIn(4);
        }

        @Override
        public void forEachWaiting(BiConsumer<byte[], byte[]> target) {
            buffer.forEachWaiting(target);
        }

        @Override
        public void store(byte[] reservedKey, byte[] value) {
            if (failure != null) {
                throw failure;
            }
            buffer.drainTo(at(++storedVersion));
            at(storedVersion).put(reservedKey, value);
            if (chance.oneIn(200)) {
                tryFlush();
            }
        }

        @Override
        public byte[] stored(byte[] key) {
            return at(storedVersion).get(key);
        }

        @Override
        public RowSnapshot snapshot(Runnable onClose) {
            Rows stored = rows.snapshot(storedVersion);
            UnaryOperator<Rows> unstored = buffer.overlay();
            return new RowSnapshot() {
                @Override
                public ByteString read(Function<Rows, ByteString> query) {
                    requireOpen();
                    return query.apply(unstored.apply(stored));
                }

                @Override
                public void close() {
                    onClose.run();
                }
            };
        }

        @Override
        public long sizeBytes() {
            return 0;
        }

        @Override
        public void flush() {
            tryFlush();
            if (failure != null) {
                throw failure;
            }
        }

        @Override
        public long mark() {
            return 0;
        }

        @Override
        public boolean needsPurge(long mark) {
            return true;
        }

        @Override
        public void purge(long mark) {
            flush();
        }

        @Override
        public void checkpoint(Path copy) {
            flush();
            DatabaseFile.write(copy, at(storedVersion));
        }

        @Override
        public void verify(Runnable betweenFiles) {
            DatabaseFile.read(directory, new VersionedRows().at(0));
        }

        @Override
        public void close() {
            tryFlush();
            closed = true;
        }

        private void tryFlush() {
            try {
                if (failure == null && flushedVersion < storedVersion) {
                    DatabaseFile.write(directory, at(storedVersion));
                    flushedVersion = storedVersion;
                }
            } catch (UncheckedIOException problem) {
                failure = problem;
            }
        }

        private WritableRows at(long version) {
            requireOpen();
            return rows.at(version);
        }

        private void requireOpen() {
            if (closed) {
                throw new AssertionError("RocksDB would crash the process, since " + directory + " is closed");
            }
        }
    }
}
