package io.tallyhouse.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.data.parquet.RowWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.awaitility.Awaitility;

/** A small table whose rows are told apart by their ids. */
public final class Clicks {
    public static final Namespace NAMESPACE = Namespace.of("app");
    public static final Schema SCHEMA =
            new Schema(required(1, "id", Types.LongType.get()), optional(2, "name", Types.StringType.get()));

    private Clicks() {}

    public static Table create(Tenant tenant, String name) {
        return tenant.createTable(TableIdentifier.of(NAMESPACE, name), SCHEMA);
    }

    /** Appends through the store, which a small {@link Table#append} does not use. */
    public static long uploadAndCommit(Table table, Iterable<? extends Record> rows) {
        return table.commit(Commit.append(table.write(rows)));
    }

    public static List<Record> rows(long... ids) {
        return Arrays.stream(ids)
                .mapToObj(id -> GenericRecord.create(SCHEMA).copy("id", id, "name", "event " + id))
                .toList();
    }

    /** The same rows as a file from our own writer. */
    public static byte[] parquet(long... ids) {
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(file, SCHEMA, MetricsConfig.getDefault(), ids.length);
        for (long id : ids) {
            writer.add(GenericRecord.create(SCHEMA).copy("id", id, "name", UTF_8.encode("event " + id)));
        }
        writer.finish();
        return file.toByteArray();
    }

    /** Reads the Parquet files of the head, under a pin. */
    public static List<Long> readIds(Table table) {
        try (Pin pin = table.pin();
                CloseableIterable<Record> rows = pin.rows()) {
            return Streams.stream(rows).map(row -> (Long) row.getField("id")).toList();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Posts files of one row until some are in a pack, and then two that stay in the shard's buffer. Returns the ids. */
    public static List<Long> postPackedAndBuffered(TestCluster cluster, Table table)
            throws IOException, InterruptedException {
        String counter = "tallyhouse_maintenance_turns_seconds_count{chore=\"pack\",outcome=\"done\"}";
        int full = 128;
        long packed = cluster.counter(counter);
        LongConsumer post = id -> table.appendFile(parquet(id), UUID.randomUUID());
        LongStream.range(0, full).forEach(post);
        Awaitility.await().atMost(TestCluster.PATIENCE).until(() -> cluster.counter(counter) > packed);
        LongStream.range(full, full + 2).forEach(post);
        return LongStream.range(0, full + 2).boxed().toList();
    }
}
