package io.tallyhouse.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.maintenance.InterceptedCalls;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/** One node's ingest over a test warehouse. In texts, a single quote stands for a double one. */
final class Sender implements AutoCloseable {
    final Warehouse warehouse;
    final InterceptedCalls calls = new InterceptedCalls();
    final Ingest ingest;

    Sender(Warehouse warehouse) {
        this.warehouse = warehouse;
        Catalog real = warehouse.catalog;
        Catalog watched = new Catalog(
                real,
                real.shards(),
                withOwnLayouts(real.tables()),
                calls.watch(Commits.class, real.commits()),
                real.pins(),
                real.upkeep(),
                real.inventory());
        ingest = new Ingest(
                watched,
                warehouse.store,
                new Scheduler(),
                new Settings(Map.of("ingest.batch-ms", "1")),
                new SimpleMeterRegistry());
    }

    /** As on a real node, a cached layout stays until a newer one is asked for. Ingest calls nothing else. */
    private static Tables withOwnLayouts(Tables real) {
        Map<TableId, TableLayout> cached = new ConcurrentHashMap<>();
        return Reflection.newProxy(Tables.class, (_, method, arguments) -> {
            assertThat(method.getName()).isEqualTo("layout");
            long least = (Long) arguments[1];
            return cached.compute(
                    (TableId) arguments[0],
                    (table, known) -> known != null && known.definition().getVersion() >= least
                            ? known
                            : real.layout(table, least));
        });
    }

    static EventPost post(byte[] body, String key, String options) {
        Map<String, String> given =
                Splitter.on('&').omitEmptyStrings().withKeyValueSeparator('=').split(options);
        ByteString bytes = ByteString.copyFrom(body);
        return new EventPost(
                bytes,
                EventOptions.parse(name -> Optional.ofNullable(given.get(name))),
                Optional.of(key)
                        .filter(text -> !text.isEmpty())
                        .map(text -> RequestKey.newBuilder()
                                .setKey(text)
                                .setFingerprint(bytes.hashCode())
                                .build()));
    }

    static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    /** Each row's values, with bars between. */
    static List<String> rows(StockTable table) {
        return table.rows().stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(column -> String.valueOf(row.get(column)))
                        .collect(Collectors.joining("|")))
                .toList();
    }

    static List<String> columns(StockTable table) {
        return table.layout().schema().columns().stream()
                .map(column -> column.name() + " " + column.type())
                .toList();
    }

    StockTable table(NestedField... columns) {
        return warehouse.createTable(new Schema(columns), PartitionSpec.unpartitioned(), Map.of());
    }

    Receipt send(StockTable table, String text) {
        return send(table, bytes(text), "");
    }

    Receipt send(StockTable table, byte[] body, String options) {
        return ingest.append(table.ref, post(body, "", options));
    }

    Receipt sendWithKey(StockTable table, String key, String text) {
        return ingest.append(table.ref, post(bytes(text), key, ""));
    }

    void refuses(StockTable table, String text, String... message) {
        refuses(table, bytes(text), "", message);
    }

    void refuses(StockTable table, byte[] body, String options, String... message) {
        Head before = table.head();
        assertThatThrownBy(() -> send(table, body, options))
                .isInstanceOf(RequestException.class)
                .hasMessageContainingAll(message);
        assertThat(table.head()).isEqualTo(before);
    }

    @Override
    public void close() {
        ingest.close();
    }
}
