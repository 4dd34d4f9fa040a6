package io.tallyhouse.query.engine.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * A data or delete file of a snapshot, without its statistics.
 *
 * @param id names its content, in the cache and in SQL
 * @param partition equal for the files of one partition
 */
public record TableFile(ListedFile listed, UUID id, List<Object> partition) {
    static TableFile of(ListedFile listed) {
        ContentFile<?> file = (ContentFile<?>) listed.file().copyWithoutStats();
        if (file.format() != FileFormat.PARQUET || file.keyMetadata() != null) {
            throw Failure.UNSUPPORTED.because("SQL reads only plain Parquet, and this is not: " + file.location());
        }
        // Once a file has been collected, its path can be committed again with other content.
        ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256()
                .newHasher()
                .putLong(listed.dataSequenceNumber())
                .putLong(file.fileSizeInBytes())
                .putLong(file.recordCount())
                .putString(file.location(), UTF_8)
                .hash()
                .asBytes());
        return new TableFile(
                new ListedFile(file, listed.spec(), listed.dataSequenceNumber()),
                new UUID(hash.getLong(), hash.getLong()),
                partitionOf(listed));
    }

    public String location() {
        return listed.file().location();
    }

    long sizeBytes() {
        return listed.file().fileSizeInBytes();
    }

    long sequence() {
        return listed.dataSequenceNumber();
    }

    /** Where the child finds it. */
    String input() {
        return Sandbox.INPUTS + "/" + id;
    }

    private static List<Object> partitionOf(ListedFile listed) {
        List<Object> key = new ArrayList<>(List.of(listed.spec().specId()));
        List<Types.NestedField> fields = listed.spec().partitionType().fields();
        StructLike values = listed.file().partition();
        for (int position = 0; position < fields.size(); position++) {
            Object value = values.get(position, Object.class);
            key.add(
                    value == null
                            ? ""
                            : Conversions.toByteBuffer(fields.get(position).type(), value));
        }
        return key;
    }
}
