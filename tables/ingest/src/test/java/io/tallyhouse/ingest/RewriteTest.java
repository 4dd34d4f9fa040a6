package io.tallyhouse.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RewriteTest {
    private static final Schema TEXTS = new Schema(optional(1, "text", Types.StringType.get()));
    private static final long LARGE_BYTES = 50 << 20;

    private final StockTable table = new Warehouse().createTable(TEXTS, PartitionSpec.unpartitioned(), Map.of());
    private final AtomicLong nanos = new AtomicLong();

    @AutoClose
    private final Encoders encoders = new Encoders(1, new Scheduler(), new Ticker() {
        @Override
        public long read() {
            return nanos.get();
        }
    });

    @AutoClose
    private final ReaderProcesses readers = new ReaderProcesses(1);

    @Test
    void anotherTenantsLargePostRunsBetweenTwoOfItsFiles() {
        byte[] content = rowsForTwoFiles();
        CompletableFuture<Void> holdsTheAllowance = new CompletableFuture<>();
        CompletableFuture<Void> otherHasBegun = new CompletableFuture<>();
        AtomicBoolean isCopied = new AtomicBoolean();
        CompletableFuture<Boolean> otherHadToWait = holdsTheAllowance.thenApplyAsync(
                _ -> encoders.run(2, memory -> {
                    otherHasBegun.complete(null);
                    memory.use(LARGE_BYTES);
                    return isCopied.get();
                }),
                Thread::startVirtualThread);

        int files = encoders.run(1, memory -> {
            memory.use(LARGE_BYTES);
            memory.use(-LARGE_BYTES);
            holdsTheAllowance.complete(null);
            otherHasBegun.join();
            nanos.addAndGet(Duration.ofSeconds(20).toNanos());
            int written = new Rewrite(table.id, table.layout(), memory)
                    .copy(content, readers)
                    .size();
            isCopied.set(true);
            return written;
        });

        assertThat(files).isGreaterThan(1);
        boolean waited = otherHadToWait.join();
        KnownBug.stillFails(
                "waited for the whole rewrite",
                () -> assertThat(waited).as("waited for the whole rewrite").isFalse());
    }

    private byte[] rowsForTwoFiles() {
        int rows = 40_000;
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(file, TEXTS, MetricsConfig.getDefault(), rows);
        byte[] text = "x".repeat(4_000).getBytes(UTF_8);
        for (int row = 0; row < rows; row++) {
            writer.add(table.row(ByteBuffer.wrap(text)));
        }
        writer.finish();
        return file.toByteArray();
    }
}
