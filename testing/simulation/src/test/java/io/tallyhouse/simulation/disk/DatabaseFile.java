package io.tallyhouse.simulation.disk;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Disk;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/** A whole database as one checksummed file, which is replaced atomically. */
final class DatabaseFile {
    private static final String NAME = "table";
    private static final byte[] END = {(byte) 0xFF, (byte) 0xFF};

    private DatabaseFile() {}

    static void write(Path directory, Rows rows) {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            DataOutputStream fields = new DataOutputStream(bytes);
            for (Rows.Cursor row = rows.scan(new byte[0], END); row.valid(); row.next()) {
                for (byte[] field : List.of(row.key(), row.value())) {
                    fields.writeInt(field.length);
                    fields.write(field);
                }
            }
            fields.writeInt(checksum(bytes.toByteArray(), bytes.size()));
            Disk.createDirectories(directory);
            Path draft = Files.write(directory.resolve("draft"), bytes.toByteArray());
            Disk.sync(draft);
            Disk.rename(draft, directory.resolve(NAME));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    static void read(Path directory, WritableRows into) {
        ByteBuffer fields;
        try {
            fields = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(NAME)));
        } catch (NoSuchFileException missing) {
            throw new DamagedException(directory + " holds no database");
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        int end = fields.limit() - Integer.BYTES;
        if (end < 0 || fields.getInt(end) != checksum(fields.array(), end)) {
            throw new DamagedException(directory + " fails its checksum");
        }
        while (fields.position() < end) {
            into.put(field(fields), field(fields));
        }
    }

    private static byte[] field(ByteBuffer fields) {
        byte[] field = new byte[fields.getInt()];
        fields.get(field);
        return field;
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
