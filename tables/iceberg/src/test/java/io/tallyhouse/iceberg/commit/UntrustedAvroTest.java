package io.tallyhouse.iceberg.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.Compressor;
import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.zstd.ZstdCompressor;
import io.tallyhouse.iceberg.avro.UntrustedAvro;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UntrustedAvroTest {
    private static final long LIMIT_BYTES = 16 << 20;
    private static final String TEXT = "\"string\"";

    private record AnyRecords() implements UntrustedAvro.RecordType {
        @Override
        public DatumReader<Object> newReader() {
            return new GenericDatumReader<>();
        }

        @Override
        public boolean reusesRecords() {
            return true;
        }
    }

    private record CountedReaders(AtomicInteger made) implements UntrustedAvro.RecordType {
        @Override
        public DatumReader<Object> newReader() {
            made.incrementAndGet();
            return new GenericDatumReader<>();
        }
    }

    private final ImportMemory memory = new ImportMemory(LIMIT_BYTES);

    @Test
    void readsAFileFarLargerThanItsMemoryInPieces() throws IOException {
        List<String> records = IntStream.range(0, 40_000)
                .mapToObj(index -> index + "x".repeat(1000))
                .toList();
        assertThat(read(deflated(records))).isEqualTo(records);
    }

    @Test
    void oneReaderServesAllBlocksUntilItHasReadALargeRecord() throws IOException {
        CountedReaders type = new CountedReaders(new AtomicInteger());
        byte[] manyBlocks = deflated(Collections.nCopies(1000, "x".repeat(1000)));
        try (ImportMemory.Share share = memory.new Share(1)) {
            UntrustedAvro avro = new UntrustedAvro(share);

            avro.forEach(new InMemoryInputFile(manyBlocks), type, _ -> {});
            assertThat(type.made()).hasValue(1);

            avro.forEach(new InMemoryInputFile(deflated(List.of("x".repeat(10_000), "x"))), type, _ -> {});
            avro.forEach(new InMemoryInputFile(manyBlocks), type, _ -> {});
            assertThat(type.made()).hasValue(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "zstandard", "snappy"})
    void readsEachCodec(String codec) throws IOException {
        byte[] block = {4, 'h', 'i'};
        byte[] stored = switch (codec) {
            case "zstandard" -> compress(new ZstdCompressor(), block, 0);
            case "snappy" -> compress(new SnappyCompressor(), block, Integer.BYTES);
            default -> block;
        };
        assertThat(read(file(TEXT, codec, 1, stored.length, stored))).containsExactly("hi");
    }

    @Test
    void refusesABlockThatUnpacksPastTheLimit() throws IOException {
        byte[] bomb = deflated(List.of("x".repeat(20 << 20)));
        assertThat(bomb.length).isLessThan(100_000);
        assertThatThrownBy(() -> read(bomb)).hasMessageContaining("iceberg.import-bytes");
        assertThat(read(deflated(List.of("x".repeat(3 << 20)))))
                .as("the memory is free again")
                .hasSize(1);
    }

    @Test
    void believesNoStatedLength() throws IOException {
        byte[] twoBillion = {(byte) 0x80, (byte) 0xd0, (byte) 0xac, (byte) 0xf3, 0x0e};
        String nulls = "{\"type\":\"array\",\"items\":\"null\"}";
        String recursive = "{\"type\":\"record\",\"name\":\"r\",\"fields\":[{\"name\":\"f\",\"type\":\"r\"}]}";

        assertInvalid(file(TEXT, "null", 1, Integer.MAX_VALUE, new byte[] {0}), "damaged");
        assertInvalid(file(TEXT, "null", 1, twoBillion.length, twoBillion), "ends too early");
        assertInvalid(file(nulls, "null", 1, twoBillion.length, twoBillion), "too many values");
        assertInvalid(file("\"null\"", "null", Long.MAX_VALUE, 1, new byte[] {0}), "too many values");
        assertInvalid(file(recursive, "null", 1, 1, new byte[] {0}), "too deep");
        assertInvalid(file(TEXT, "xz", 1, 1, new byte[] {0}), "codec");
        assertInvalid("{}".getBytes(UTF_8), "not Avro");
    }

    @Test
    void anyDamageIsReadOrRefusedButNeverThrown() throws IOException {
        byte[] good = deflated(List.of("a", "bb", "ccc"));
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 2000; round++) {
            byte[] damaged = good.clone();
            damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
            try {
                read(damaged);
            } catch (RequestException refusal) {
                assertThat(refusal.failure()).isEqualTo(Failure.INVALID);
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(1500);
    }

    @Test
    void largeCommitsShareTheMemoryAndSmallOnesNeedNone() {
        try (ImportMemory.Share first = memory.new Share(1);
                ImportMemory.Share second = memory.new Share(1);
                ImportMemory.Share otherTenants = memory.new Share(2);
                ImportMemory.Share small = memory.new Share(1)) {
            first.take(LIMIT_BYTES);
            assertThatThrownBy(() -> second.take(LIMIT_BYTES / 2)).hasMessageContaining("other large commits");
            small.take(100_000);
            otherTenants.take(LIMIT_BYTES / 4);
        }
    }

    private void assertInvalid(byte[] file, String cause) {
        assertThatThrownBy(() -> read(file))
                .hasMessageContaining("is not a valid manifest file")
                .hasMessageContaining(cause);
    }

    private List<String> read(byte[] file) {
        List<String> records = new ArrayList<>();
        try (ImportMemory.Share share = memory.new Share(1)) {
            new UntrustedAvro(share)
                    .forEach(
                            new InMemoryInputFile(file),
                            new AnyRecords(),
                            record -> records.add(String.valueOf(record)));
        }
        return records;
    }

    private static byte[] deflated(List<String> records) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<String> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
            writer.setCodec(CodecFactory.deflateCodec(1))
                    .create(Schema.create(Schema.Type.STRING), bytes, new byte[16]);
            for (String record : records) {
                writer.append(record);
            }
        }
        return bytes.toByteArray();
    }

    private static byte[] compress(Compressor compressor, byte[] block, int trailerBytes) {
        byte[] out = new byte[compressor.maxCompressedLength(block.length)];
        return Arrays.copyOf(out, compressor.compress(block, 0, block.length, out, 0, out.length) + trailerBytes);
    }

    private static byte[] file(String schema, String codec, long records, long statedBytes, byte[] block)
            throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        out.writeFixed(new byte[] {'O', 'b', 'j', 1});
        out.writeLong(2);
        for (String text : List.of("avro.schema", schema, "avro.codec", codec)) {
            out.writeString(text);
        }
        out.writeMapEnd();
        out.writeFixed(new byte[16]);
        out.writeLong(records);
        out.writeLong(statedBytes);
        out.writeFixed(block);
        out.writeFixed(new byte[16]);
        return bytes.toByteArray();
    }
}
