package io.tallyhouse.iceberg.avro;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.formats.AvroHeader;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of one writer's schema. Parsing that schema and planning a reader cost far more than a small file's records
 * do, and an engine writes the same schema every time, so both are kept.
 */
final class RecordDecoder {
    private static final int MAX_DEPTH = 16;
    private static final int MAX_SCHEMA_NODES = 5000;
    private static final int IDLE_READERS = 4;
    /** An idle reader keeps parts of its last records, so one that has read a larger record is not used again. */
    private static final int SMALL_RECORD_BYTES = 8 << 10;

    private static final int HEAP_PER_RECORD_BYTE = 8;
    private static final long CACHE_BYTES = 32 << 20;

    private record Key(String schema, UntrustedAvro.RecordType type) {}

    private static final Cache<Key, RecordDecoder> PREPARED = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((Key key, RecordDecoder decoder) ->
                    Ints.saturatedCast(AvroHeader.heapBytes(key.schema(), decoder.schema)
                            + (long) IDLE_READERS * SMALL_RECORD_BYTES * HEAP_PER_RECORD_BYTE))
            .build();

    private final Schema schema;
    private final UntrustedAvro.RecordType type;
    private final Queue<Reader> idle = new ArrayBlockingQueue<>(IDLE_READERS);

    private RecordDecoder(Key key) {
        schema = AvroHeader.parse(key.schema(), MAX_DEPTH, MAX_SCHEMA_NODES);
        type = key.type();
    }

    static RecordDecoder of(String schemaJson, UntrustedAvro.RecordType type) {
        Key key = new Key(schemaJson, type);
        RecordDecoder decoder = PREPARED.getIfPresent(key);
        if (decoder == null) {
            decoder = new RecordDecoder(key);
            PREPARED.put(key, decoder);
        }
        return decoder;
    }

    Schema schema() {
        return schema;
    }

    /** The block must have passed {@link AvroShape}. */
    void forEach(byte[] block, long records, Consumer<Object> action) throws IOException {
        Reader reader = Objects.requireNonNullElseGet(idle.poll(), Reader::new);
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(block, null);
        boolean allWereSmall = true;
        for (long record = 0; record < records; record++) {
            int bytesLeft = in.inputStream().available();
            action.accept(reader.read(in));
            allWereSmall &= bytesLeft - in.inputStream().available() <= SMALL_RECORD_BYTES;
        }
        if (allWereSmall) {
            idle.offer(reader);
        }
    }

    private final class Reader {
        private final DatumReader<Object> records = type.newReader();
        private @Nullable Object reused;

        Reader() {
            records.setSchema(schema);
        }

        Object read(Decoder in) throws IOException {
            Object record = records.read(reused, in);
            reused = type.reusesRecords() ? record : null;
            return record;
        }
    }
}
