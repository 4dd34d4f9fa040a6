package io.tallyhouse.iceberg.avro;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/**
 * The header and blocks of an Avro file, as Avro's own writer lays them out. That writer prints its schema and takes 160 KB of
 * buffers for each file, which is most of what a small one costs.
 */
final class AvroContainer {
    /** Any will do, since readers look for it only to split a large file. */
    private static final byte[] MARK =
            Hashing.murmur3_128().hashUnencodedChars("tallyhouse").asBytes();

    private final OutputStream out;
    private final BinaryEncoder framing;
    private final boolean deflates;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream(4 << 10);
    private final BinaryEncoder records = EncoderFactory.get().binaryEncoder(block, null);
    private int recordCount;

    AvroContainer(OutputStream out, Map<String, byte[]> header, boolean deflates) throws IOException {
        this.out = out;
        this.deflates = deflates;
        framing = EncoderFactory.get().binaryEncoder(out, null);
        framing.writeFixed(DataFileConstants.MAGIC);
        framing.setItemCount(header.size());
        for (Map.Entry<String, byte[]> entry : header.entrySet()) {
            framing.writeString(entry.getKey());
            framing.writeBytes(entry.getValue());
        }
        framing.writeMapEnd();
        mark();
    }

    /** Call {@link #endRecord} after each. */
    Encoder records() {
        return records;
    }

    void endRecord() throws IOException {
        recordCount++;
        if (block.size() + records.bytesBuffered() >= DataFileConstants.DEFAULT_SYNC_INTERVAL) {
            endBlock();
        }
    }

    void close() throws IOException {
        if (recordCount > 0) {
            endBlock();
        }
        out.close();
    }

    private void endBlock() throws IOException {
        records.flush();
        ByteArrayOutputStream stored = deflates ? deflated() : block;
        framing.writeLong(recordCount);
        framing.writeLong(stored.size());
        framing.flush();
        stored.writeTo(out);
        mark();
        block.reset();
        recordCount = 0;
    }

    private ByteArrayOutputStream deflated() throws IOException {
        ByteArrayOutputStream deflated = new ByteArrayOutputStream(block.size() / 4);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
                OutputStream stream = new DeflaterOutputStream(deflated, deflater, 8 << 10)) {
            block.writeTo(stream);
        }
        return deflated;
    }

    private void mark() throws IOException {
        framing.writeFixed(MARK);
        framing.flush();
    }
}
