package io.tallyhouse.query.engine.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.query.engine.child.SparseInput;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;

/**
 * A data or delete file of a snapshot, without its statistics.
 *
 * @param id names its content, in the cache and in SQL
 */
public record TableFile(ListedFile listed, UUID id) {
    private static final int USUAL_ENTRY_BYTES = 512;
    /** A second request would cost more than these bytes do. */
    private static final int MAX_WHOLE_BYTES = 256 << 10;

    static TableFile of(ListedFile listed) {
        ContentFile<?> file = listed.file();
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
        return new TableFile(listed, new UUID(hash.getLong(), hash.getLong()));
    }

    /** How many files it counts as in the limits on a node's heap. Long partition values or paths make it several. */
    public int weight() {
        return Math.ceilDiv(listed.entry().getSerializedSize(), USUAL_ENTRY_BYTES);
    }

    PartitionId partition() {
        return DeleteScope.partitionOf(listed.entry());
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

    /** Whether only the parts that are read are fetched. */
    boolean isSparse() {
        return SparseInput.IS_SUPPORTED && sizeBytes() > MAX_WHOLE_BYTES;
    }

    /** How much of its end is fetched before any is read. For a sparse one, it is where DuckDB first looks for the footer. */
    long eagerBytes() {
        if (!isSparse()) {
            return sizeBytes();
        }
        long footerBytes = LongMath.ceilingPowerOfTwo(Math.clamp(sizeBytes() / 1000, 16 << 10, 256 << 10));
        return footerBytes + (sizeBytes() - footerBytes) % SparseInput.BLOCK_BYTES;
    }

    String name() {
        return id + (isSparse() ? SparseInput.SUFFIX : "");
    }

    /** Where the child finds it. */
    String input() {
        return Sandbox.INPUTS + "/" + name();
    }
}
