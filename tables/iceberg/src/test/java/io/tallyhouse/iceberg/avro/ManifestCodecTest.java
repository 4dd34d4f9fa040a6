package io.tallyhouse.iceberg.avro;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestBuilder;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** Prepared encoders and decoders serve many files in turn, and must treat each as Iceberg's own would. */
class ManifestCodecTest {
    private static final long SNAPSHOT_ID = 77;
    private static final Schema SCHEMA = new Schema(
            NestedField.optional(1, "a", Types.StringType.get()), NestedField.optional(2, "b", Types.StringType.get()));
    private static final List<PartitionSpec> SPECS = List.of(
            PartitionSpec.builderFor(SCHEMA).build(),
            PartitionSpec.builderFor(SCHEMA).identity("a").build(),
            PartitionSpec.builderFor(SCHEMA).withSpecId(3).identity("a").build(),
            PartitionSpec.builderFor(SCHEMA).identity("b").identity("a").build());

    private static final ImmutableMap<Type, Object> SAMPLES = ImmutableMap.of(
            Types.StringType.get(),
            "é",
            Types.BooleanType.get(),
            true,
            Types.DateType.get(),
            -3,
            Types.LongType.get(),
            Long.MIN_VALUE,
            Types.FloatType.get(),
            Float.NaN,
            Types.DoubleType.get(),
            -0.0,
            Types.TimestampType.withZone(),
            5L,
            Types.DecimalType.of(20, 2),
            new BigDecimal("-1.50"),
            Types.UUIDType.get(),
            new UUID(-1, 2),
            Types.BinaryType.get(),
            ByteBuffer.wrap(new byte[] {0, -1}));

    private final Random random = new Random(1);

    /** Earlier releases named unstored manifests by a hash of the bytes that Iceberg's writer gave. */
    @Test
    void aManifestHasTheBytesAndCountsThatIcebergsWriterGives() throws IOException {
        for (int round = 0; round < 40; round++) {
            PartitionSpec spec = SPECS.get(random.nextInt(SPECS.size()));
            InMemoryOutputFile ours = new InMemoryOutputFile("m.avro");
            InMemoryOutputFile theirs = new InMemoryOutputFile("m.avro");
            AvroOutput output = AvroOutput.manifest(ours, Packing.REPEATABLE, spec, ManifestContent.DATA);
            ManifestBuilder<DataFile> entries = new ManifestBuilder<>(spec, SNAPSHOT_ID, output::add);
            ManifestWriter<DataFile> writer = stockWriter(spec, theirs);
            List<DataFile> files = files(spec, round == 0 ? 3000 : 1 + random.nextInt(6));
            for (int index = 0; index < files.size(); index++) {
                DataFile file = files.get(index);
                long sequence = 1 + random.nextInt(9);
                if (index % 3 == 0) {
                    entries.add(entries.added(sequence), file);
                    writer.add(file, sequence);
                } else if (index % 3 == 1) {
                    entries.add(entries.existing(5, sequence, 9), file);
                    writer.existing(file, 5, sequence, 9L);
                } else {
                    entries.add(entries.deleted(sequence, 9), file);
                    writer.delete(file, sequence, 9L);
                }
            }
            output.close();
            writer.close();

            ManifestFile expected = writer.toManifestFile();
            assertThat(withoutMarks(ours)).isEqualTo(withoutMarks(theirs));
            assertThat(entries.describe("m.avro", output.length(), ManifestContent.DATA, expected.sequenceNumber()))
                    .hasToString(expected.toString());
        }
    }

    @Test
    void soHasOneThatIsEncodedStraightFromTheCatalogsEntries() throws IOException {
        TableId table = new TableId(1, 1, 1);
        for (int round = 0; round < 200; round++) {
            PartitionSpec spec = round % 5 == 0 ? SPECS.get(round / 5 % SPECS.size()) : specOfAnyTypes();
            ContentFiles stockFiles = ContentFiles.forManifests(table, _ -> spec);
            InMemoryOutputFile ours = new InMemoryOutputFile("m.avro");
            InMemoryOutputFile theirs = new InMemoryOutputFile("m.avro");
            AvroOutput output = AvroOutput.manifest(ours, Packing.REPEATABLE, spec, ManifestContent.DATA);
            ManifestBuilder<DataFile> entries = new ManifestBuilder<>(spec, SNAPSHOT_ID, output::add);
            ManifestWriter<DataFile> writer = stockWriter(spec, theirs);

            for (int index = round == 1 ? 500 : random.nextInt(6); index >= 0; index--) {
                FileEntry entry = entry(spec);
                DataFile file = stockFiles.data(entry);
                long sequence = 1 + random.nextInt(9);
                ManifestBuilder.Listing listing;
                if (index % 3 == 0) {
                    listing = entries.added(sequence);
                    writer.add(file, sequence);
                } else if (index % 3 == 1) {
                    listing = entries.existing(5, sequence, 9);
                    writer.existing(file, 5, sequence, 9L);
                } else {
                    listing = entries.deleted(sequence, 9);
                    writer.delete(file, sequence, 9L);
                }
                StructLike partition = Partitions.values(spec, entry.getPartition());
                entries.count(listing, entry.getRecordCount(), partition);
                output.add(listing, TablePaths.uri(table, ""), entry, partition);
            }
            output.close();
            writer.close();

            ManifestFile expected = writer.toManifestFile();
            assertThat(withoutMarks(ours)).as("round %d", round).isEqualTo(withoutMarks(theirs));
            assertThat(entries.describe("m.avro", output.length(), ManifestContent.DATA, expected.sequenceNumber()))
                    .hasToString(expected.toString());
        }
    }

    private PartitionSpec specOfAnyTypes() {
        List<Type> types = List.copyOf(SAMPLES.keySet());
        Schema schema = new Schema(
                NestedField.optional(1, "a", types.get(random.nextInt(types.size()))),
                NestedField.optional(2, "b", types.get(random.nextInt(types.size()))));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema).identity("a");
        return (random.nextBoolean() ? spec.identity("b") : spec.alwaysNull("b")).build();
    }

    /** Its columns' ids are dense or sparse, and mostly rise. */
    private FileEntry entry(PartitionSpec spec) {
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int field = 0; field < partition.size(); field++) {
            boolean isVoid = spec.fields().get(field).transform().isVoid();
            partition.set(field, isVoid ? null : orNull(SAMPLES.get(partition.getType(field))));
        }
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath("data/é" + word())
                .setFormat(random.nextBoolean() ? "" : "ORC")
                .setPartition(Partitions.encode(spec, partition))
                .setRecordCount(random.nextLong(1L << 38))
                .setSizeBytes(random.nextInt(1000))
                .setSortOrderId(random.nextInt(2))
                .setKeyMetadata(ByteString.copyFromUtf8(random.nextBoolean() ? "" : word()));
        random.longs(random.nextInt(3), 0, 1000).forEach(entry::addSplitOffsets);
        int step = 1 << random.nextInt(12);
        int missing = random.nextInt(3);
        List<ColumnMetrics> columns = new ArrayList<>();
        for (int id = 1, left = random.nextInt(101) >> random.nextInt(5); left > 0; left--) {
            ColumnMetrics.Builder column = ColumnMetrics.newBuilder().setFieldId(id);
            Stream.<Runnable>of(
                            () -> column.setSizeBytes(random.nextInt(1000)),
                            () -> column.setValueCount(random.nextInt(1000)),
                            () -> column.setNullCount(random.nextInt(2)),
                            () -> column.setNanCount(random.nextInt(2)),
                            () -> column.setLower(ByteString.EMPTY),
                            () -> column.setUpper(ByteString.copyFromUtf8(word())))
                    .filter(_ -> random.nextInt(3) >= missing)
                    .forEach(Runnable::run);
            columns.add(column.build());
            id += random.nextBoolean() ? 1 : step;
        }
        if (random.nextInt(5) == 0) {
            Collections.shuffle(columns, random);
        }
        return entry.addAllColumns(columns).build();
    }

    @Test
    void nothingOfOneManifestShowsInTheNext() throws IOException {
        for (int round = 0; round < 200; round++) {
            PartitionSpec spec = SPECS.get(random.nextInt(SPECS.size()));
            List<DataFile> files = files(spec, round == 0 ? 3000 : 1 + random.nextInt(3));
            InMemoryOutputFile output = new InMemoryOutputFile("m.avro");
            ManifestWriter<DataFile> writer = stockWriter(spec, output);
            writer.addAll(files);
            writer.close();
            List<String> read = new ArrayList<>();

            ManifestInput.ofOwnFiles()
                    .forEachLive(
                            writer.toManifestFile(),
                            output.toInputFile(),
                            spec,
                            listed -> read.add(json(listed.file(), spec)));

            assertThat(read)
                    .isEqualTo(files.stream().map(file -> json(file, spec)).toList());
        }
    }

    private static String json(ContentFile<?> file, PartitionSpec spec) {
        return ContentFileParser.toJson(file, spec);
    }

    private static ManifestWriter<DataFile> stockWriter(PartitionSpec spec, InMemoryOutputFile file) {
        return ManifestFiles.write(
                2, spec, file, SNAPSHOT_ID, Map.of(TableProperties.AVRO_COMPRESSION, "uncompressed"));
    }

    private static String withoutMarks(InMemoryOutputFile file) {
        String bytes = new String(file.toByteArray(), ISO_8859_1);
        return bytes.replace(bytes.substring(bytes.length() - DataFileConstants.SYNC_SIZE), "mark");
    }

    private List<DataFile> files(PartitionSpec spec, int count) {
        return IntStream.range(0, count).mapToObj(_ -> file(spec)).toList();
    }

    /** Each part that may be missing is, half of the time. */
    private DataFile file(PartitionSpec spec) {
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int field = 0; field < partition.size(); field++) {
            partition.set(field, orNull(word()));
        }
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, ByteBuffer> bounds = new HashMap<>();
        for (int column = 1 + random.nextInt(2); column <= 2; column++) {
            counts.put(column, random.nextLong(100));
            bounds.put(column, Conversions.toByteBuffer(Types.StringType.get(), word()));
        }
        return DataFiles.builder(spec)
                .withPath("s3://bucket/" + word() + ".parquet")
                .withPartition(partition)
                .withFileSizeInBytes(random.nextInt(1000))
                .withSplitOffsets(orNull(List.of(0L)))
                .withMetrics(new Metrics(
                        random.nextLong(100),
                        orNull(counts),
                        orNull(counts),
                        orNull(counts),
                        orNull(counts),
                        orNull(bounds),
                        orNull(bounds)))
                .build();
    }

    private String word() {
        return Long.toHexString(random.nextLong() >>> random.nextInt(Long.SIZE));
    }

    private <T> T orNull(T value) {
        return random.nextBoolean() ? value : null;
    }
}
