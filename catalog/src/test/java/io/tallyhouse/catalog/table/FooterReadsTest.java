package io.tallyhouse.catalog.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The footers that commits read take a bounded part of a node's memory, in which no tenant can keep out the others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FooterReadsTest {
    private static final int FILES = 32;
    private static final int USUAL_READ_BYTES = 64 << 10;

    private final CountDownLatch released = new CountDownLatch(1);
    private final AtomicInteger stalled = new AtomicInteger();
    private final AtomicLong longestRead = new AtomicLong();
    private final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS, this::watched);
    private volatile BiPredicate<String, Long> stalls = (_, _) -> false;

    @AfterEach
    void release() {
        released.countDown();
    }

    @Test
    void onlyTheStartOfALongFooterIsRead() throws IOException {
        commit(table(1), file(1, 5 << 20), 1);

        assertThat(longestRead).hasValue(4 << 20);
    }

    @Test
    void fewLongFootersAreReadAtOnce() throws IOException {
        stalls = (_, length) -> length > USUAL_READ_BYTES;
        CompletableFuture<Void> commits = startCommits(table(1), file(1, 200_000));
        awaitStalled(2);

        commit(table(1), file(1, 0), FILES);
        released.countDown();
        commits.join();
    }

    @Test
    void aTenantsCommitsWaitForItsShareOfReads() throws IOException {
        TableRef busy = table(1);
        stalls = (key, _) -> isOf(busy, key);
        CompletableFuture<Void> commits = startCommits(busy, file(1, 0));
        awaitStalled(64);

        commit(table(2), file(1, 0), FILES);
        released.countDown();
        commits.join();
    }

    @Test
    void fewLargeSchemasAreReadAtOnceAndThoseThatWaitHoldUpNoOthers() throws IOException {
        TableRef busy = table(1);
        byte[] wide = file(10_000, 0);
        stalls = (key, length) -> isOf(busy, key) && length > USUAL_READ_BYTES;
        CompletableFuture<Void> commits = startCommits(busy, wide);
        awaitStalled(2);

        commit(table(1), file(1, 0), FILES);
        commit(table(2), wide, 3);
        released.countDown();
        commits.join();
    }

    private void awaitStalled(int reads) {
        await().during(Duration.ofMillis(300)).until(stalled::get, count -> count == reads);
    }

    private ObjectStore watched(ObjectStore real) {
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("read")) {
                watch(((StoredObject) arguments[0]).key(), (Long) arguments[2]);
            } else if (method.getName().equals("readAll")) {
                for (Object whole : (List<?>) arguments[0]) {
                    watch(((SizedVersion) whole).key(), ((SizedVersion) whole).size());
                }
            }
            return method.invoke(real, arguments);
        });
    }

    private void watch(String key, long length) {
        longestRead.accumulateAndGet(length, Math::max);
        if (stalls.test(key, length)) {
            stalled.incrementAndGet();
            Uninterruptibles.awaitUninterruptibly(released);
        }
    }

    private static boolean isOf(TableRef table, String key) {
        return key.startsWith(TablePaths.key(table.id(), "data/"));
    }

    private TableRef table(int tenant) {
        Schema schema = new Schema(Types.NestedField.optional(1, "column1", Types.LongType.get()));
        return memory.createTable(
                tenant, Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of()));
    }

    private CompletableFuture<Void> startCommits(TableRef table, byte[] file) {
        return CompletableFuture.allOf(IntStream.range(0, 5)
                .mapToObj(_ -> CompletableFuture.runAsync(() -> commit(table, file, FILES), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void commit(TableRef table, byte[] file, int copies) {
        SnapshotDraft.Builder snapshot = SnapshotDraft.newBuilder();
        for (int copy = 0; copy < copies; copy++) {
            String path = "data/" + UUID.randomUUID();
            memory.store().put(TablePaths.key(table.id(), path), file);
            snapshot.addAdd(FileEntry.newBuilder().setPath(path).setSizeBytes(file.length));
        }
        memory.catalog()
                .commits()
                .commit(table, Commit.newBuilder().addSnapshots(snapshot).build());
    }

    /** It is only a footer. */
    private static byte[] file(int columns, int bytesAfterSchema) throws IOException {
        List<SchemaElement> schema = new ArrayList<>(List.of(new SchemaElement("m").setNum_children(columns)));
        for (int id = 1; id <= columns; id++) {
            schema.add(new SchemaElement("column" + id).setField_id(id));
        }
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, schema, 0, List.of()).setCreated_by("x".repeat(bytesAfterSchema)), footer);
        return ByteBuffer.allocate(footer.size() + Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(footer.toByteArray())
                .putInt(footer.size())
                .put("PAR1".getBytes(UTF_8))
                .array();
    }
}
