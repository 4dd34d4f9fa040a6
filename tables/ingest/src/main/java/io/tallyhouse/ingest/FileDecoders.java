package io.tallyhouse.ingest;

import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes that decode posted Parquet. The first file takes seconds, so a starting node decodes one of its own. */
public final class FileDecoders implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDecoders.class);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ReaderProcesses readers = ReaderProcesses.forSingleFiles(PostedFiles.REWRITING_THREADS + 1);

    /** Runs beside the rest of a node's start. It ends once a post would be quick, or after half a minute, and never fails. */
    public CompletableFuture<Void> rehearse(Scheduler scheduler) {
        return CompletableFuture.runAsync(() -> copySample(scheduler), Thread::startVirtualThread)
                .exceptionally(problem -> {
                    LOG.warn("Could not prepare a process to decode posted files", problem);
                    return null;
                })
                .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        readers.close();
    }

    ReaderProcesses readers() {
        return readers;
    }

    void copySample(Scheduler scheduler) {
        Schema schema = new Schema(
                Types.NestedField.required(1, "number", Types.LongType.get()),
                Types.NestedField.optional(2, "text", Types.StringType.get()));
        DefinitionChange first =
                Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
        TableLayout layout =
                TableLayout.parse(first.getNext(), first.getAddedPartsList().subList(0, 2));
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(file, schema, RowWriter.statistics(layout.definition(), schema), 1);
        writer.add(GenericRecord.create(schema).copy("number", 1L, "text", StandardCharsets.UTF_8.encode("text")));
        writer.finish();
        try (Encoders encoders = new Encoders(1, scheduler)) {
            var _ = encoders.run(
                    Payer.NODE,
                    memory -> new Rewrite(new TableId(1, 1, 0), layout, memory).copy(file.toByteArray(), readers));
        }
    }
}
