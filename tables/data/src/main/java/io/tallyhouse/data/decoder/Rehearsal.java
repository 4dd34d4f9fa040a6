package io.tallyhouse.data.decoder;

import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges files in memory when a worker starts. The first merge takes seconds, in which a busy table would overflow. */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    /** The rest of the node's start goes first. */
    private static final Duration DELAY = Duration.ofSeconds(2);

    private static final int MERGES = 4;
    private static final int FILES = 64;
    private static final int COLUMNS = 20;

    private record Sample(Type type, Object value) {}

    private static final List<Sample> SAMPLES = List.of(
            new Sample(Types.LongType.get(), 1L),
            new Sample(Types.StringType.get(), ByteBuffer.wrap("text".getBytes(StandardCharsets.UTF_8))),
            new Sample(Types.DoubleType.get(), 1.0),
            new Sample(Types.IntegerType.get(), 1),
            new Sample(Types.TimestampType.withZone(), 1L));

    private Rehearsal() {}

    public static void run(ReaderProcesses readers) {
        try {
            Thread.sleep(DELAY);
            for (int merge = 0; merge < MERGES; merge++) {
                merge(readers);
            }
        } catch (InterruptedException | RequestException | UnreadableFileException stopped) {
            LOG.debug("The rehearsal of compaction was cut short", stopped);
        }
    }

    /** Returns the number of rows copied. */
    static long merge(ReaderProcesses readers) {
        Schema schema = new Schema(IntStream.range(0, COLUMNS)
                .mapToObj(index -> Types.NestedField.optional(
                        index + 1, "c" + index, sample(index).type()))
                .toList());
        DefinitionChange first =
                Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
        TableLayout layout =
                TableLayout.parse(first.getNext(), first.getAddedPartsList().subList(0, 2));

        InMemoryOutputFile input = new InMemoryOutputFile();
        RowWriter oneRow = writer(input, layout);
        GenericRecord row = GenericRecord.create(schema);
        IntStream.range(0, COLUMNS)
                .forEach(index -> row.set(index, sample(index).value()));
        oneRow.add(row);
        FileEntry entry = FileEntry.newBuilder()
                .setPath("rehearsal.parquet")
                .setRecordCount(1)
                .setSizeBytes(oneRow.finish().length())
                .build();

        RowWriter output = writer(new InMemoryOutputFile(), layout);
        byte[] bytes = input.toByteArray();
        RowFile.Context context = new RowFile.Context(layout, readers, () -> {});
        List<RowFile> files = Collections.nCopies(
                FILES,
                new RowFile(
                        context,
                        entry,
                        bytes.length,
                        (offset, length) -> new ByteArrayInputStream(bytes, (int) offset, length)));
        var _ = MergeRequest.send(context, files);
        ReadAhead.decode(context, files);
        for (RowFile file : files) {
            file.forEachRow(layout.schema(), (copied, _) -> output.add(copied));
        }
        return output.finish().metrics().recordCount();
    }

    private static Sample sample(int column) {
        return SAMPLES.get(column % SAMPLES.size());
    }

    private static RowWriter writer(InMemoryOutputFile file, TableLayout layout) {
        return new RowWriter(file, layout.schema(), RowWriter.statistics(layout.definition(), layout.schema()), FILES);
    }
}
