package io.tallyhouse.iceberg.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdInputStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.io.InputFile;

/** Reads an engine's Avro files in bounded memory and time. It unpacks and checks each block before Iceberg's readers see it. */
public final class UntrustedAvro {
    /** It may refuse to give more. */
    public interface Memory {
        void take(long bytes);

        void release(long bytes);
    }

    /** What a file's records are read as. Equal types share their readers. */
    public interface RecordType {
        DatumReader<Object> newReader();

        /** Whether each record overwrites the last. If not, the caller keeps them, so their bytes stay counted. */
        default boolean reusesRecords() {
            return false;
        }
    }

    private static final long MAX_COMMIT_BYTES = 2L << 30;
    private static final int MAX_SCHEMA_BYTES = 256 << 10;
    private static final int MAX_HEADER_ENTRIES = 100;
    private static final int STEP_BYTES = 16 << 10;

    /** A block is in memory as itself, in a growing buffer and as records. */
    private static final int COPIES = 4;

    private final Memory memory;
    private long readBytes;

    public UntrustedAvro(Memory memory) {
        this.memory = memory;
    }

    public void forEach(InputFile file, RecordType type, Consumer<Object> action) {
        count(file.getLength());
        try (PushbackInputStream in = new PushbackInputStream(file.newStream())) {
            read(in, type, action);
        } catch (RequestException refusal) {
            throw refusal;
        } catch (IOException | RuntimeException damage) {
            String cause = damage instanceof EOFException ? "it ends too early" : damage.getMessage();
            throw Failure.INVALID.because(
                    "'%s' is not a valid manifest file: %s".formatted(file.location(), cause), damage);
        }
    }

    private void read(PushbackInputStream in, RecordType type, Consumer<Object> action) throws IOException {
        BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(in, null);
        Map<String, String> header = readHeader(in, decoder);
        RecordDecoder prepared = RecordDecoder.of(header.getOrDefault(DataFileConstants.SCHEMA, ""), type);
        String codec = header.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
        AvroShape shape = new AvroShape(prepared.schema());
        byte[] sync = in.readNBytes(DataFileConstants.SYNC_SIZE);
        while (hasMore(in)) {
            long records = decoder.readLong();
            byte[] block = unpack(codec, drain(ByteStreams.limit(in, decoder.readLong())));
            if (records < 0 || !Arrays.equals(in.readNBytes(sync.length), sync)) {
                throw new IOException("a block is damaged");
            }
            byte[] checked = shape.checked(block, records);
            memory.take((long) COPIES * (checked.length - block.length));
            if (records > 0) {
                prepared.forEach(checked, records, action);
            }
            memory.release((type.reusesRecords() ? COPIES : COPIES - 1L) * checked.length);
        }
    }

    private static Map<String, String> readHeader(InputStream in, BinaryDecoder decoder) throws IOException {
        if (!Arrays.equals(in.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
            throw new IOException("it is not Avro");
        }
        Map<String, String> header = new HashMap<>();
        long entries = 0;
        for (long count = decoder.readMapStart(); count != 0; count = decoder.mapNext()) {
            entries += count;
            if (entries > MAX_HEADER_ENTRIES) {
                throw new IOException("its header has too many entries");
            }
            for (long index = 0; index < count; index++) {
                String key = readText(in, decoder);
                if (key.equals(DataFileConstants.SCHEMA) || key.equals(DataFileConstants.CODEC)) {
                    header.put(key, readText(in, decoder));
                } else {
                    in.skipNBytes(decoder.readLong());
                }
            }
        }
        return header;
    }

    private static String readText(InputStream in, BinaryDecoder decoder) throws IOException {
        int length = decoder.readInt();
        if (length > MAX_SCHEMA_BYTES) {
            throw new IOException("its header is too large");
        }
        return new String(in.readNBytes(length), UTF_8);
    }

    private byte[] unpack(String codec, byte[] stored) throws IOException {
        if (codec.equals(DataFileConstants.NULL_CODEC)) {
            return stored;
        }
        try (Inflater inflater = new Inflater(true)) {
            byte[] block = switch (codec) {
                case DataFileConstants.DEFLATE_CODEC ->
                    drain(new InflaterInputStream(new ByteArrayInputStream(stored), inflater));
                case DataFileConstants.ZSTANDARD_CODEC -> drain(new ZstdInputStream(new ByteArrayInputStream(stored)));
                case DataFileConstants.SNAPPY_CODEC -> unsnap(stored);
                default -> throw new IOException("its codec is not null, deflate, zstandard or snappy");
            };
            memory.release((long) COPIES * stored.length);
            count(block.length);
            return block;
        }
    }

    /** Avro ends a Snappy block with a checksum, which the store's own makes needless. */
    private byte[] unsnap(byte[] stored) {
        int length = SnappyDecompressor.getUncompressedLength(stored, 0);
        memory.take((long) COPIES * length);
        byte[] block = new byte[length];
        new SnappyDecompressor().decompress(stored, 0, stored.length - Integer.BYTES, block, 0, length);
        return block;
    }

    private byte[] drain(InputStream in) throws IOException {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        byte[] step;
        do {
            step = in.readNBytes(STEP_BYTES);
            memory.take((long) COPIES * step.length);
            all.write(step);
        } while (step.length == STEP_BYTES);
        return all.toByteArray();
    }

    private void count(long bytes) {
        readBytes += bytes;
        if (readBytes > MAX_COMMIT_BYTES) {
            throw Failure.TOO_LARGE.because("the manifests that one commit changes may hold at most 2 GB");
        }
    }

    private static boolean hasMore(PushbackInputStream in) throws IOException {
        int next = in.read();
        if (next >= 0) {
            in.unread(next);
        }
        return next >= 0;
    }
}
