package io.tallyhouse.replication.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.wire.LogHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The file that gives a log directory its format version and id. */
final class LogIdentity {
    private static final int FORMAT_VERSION = 1;

    private LogIdentity() {}

    /** It is written once. */
    static Path file(Path directory) {
        return directory.resolve("header");
    }

    static long readOrCreate(Path directory, LongSupplier newId) throws IOException {
        Path file = file(directory);
        if (!Files.exists(file)) {
            Path draft = directory.resolve("header.new");
            Files.deleteIfExists(draft);
            if (!Disk.list(directory).isEmpty()) {
                throw new DamagedException(file + " is missing");
            }
            Files.write(
                    draft,
                    LogHeader.newBuilder()
                            .setFormatVersion(FORMAT_VERSION)
                            .setLogId(newId.getAsLong())
                            .build()
                            .toByteArray());
            Disk.sync(draft);
            Disk.rename(draft, file);
        }
        LogHeader header;
        try {
            header = LogHeader.parseFrom(Files.readAllBytes(file));
        } catch (InvalidProtocolBufferException problem) {
            throw new DamagedException(file + " is unreadable", problem);
        }
        if (header.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException("%s has format version %d, but this release reads only %d"
                    .formatted(directory, header.getFormatVersion(), FORMAT_VERSION));
        }
        return header.getLogId();
    }
}
