package io.tallyhouse.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.copy.DroppedTableCopy;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.table.MemoryCatalog;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;

/** The real catalog over an in-memory store, with one worker, on a clock that only the test moves. */
public final class Warehouse {
    public static final int TENANT = 1;
    public static final int SHARD = 1;
    public static final Duration GRACE = Duration.ofDays(3);
    public static final Duration QUIET = Duration.ofMinutes(15);
    public static final Map<String, String> KEEP_HEAD_ONLY = Map.of("history.expire.max-snapshots-to-keep", "1");

    /** The calls to the store that check a commit. */
    public final InterceptedCalls gatewayCalls = new InterceptedCalls();

    public final MemoryCatalog memory;
    public final Catalog catalog;
    public final MemoryObjectStore store;
    /** The store with the attached files. Its calls are not among {@link #gatewayCalls}. */
    public final ObjectStore files;

    public final TestWorker worker;
    private final Settings settings;

    public Warehouse() {
        this(Settings.DEFAULTS);
    }

    public Warehouse(Settings settings) {
        this.settings = settings;
        this.memory = new MemoryCatalog(settings, real -> gatewayCalls.watch(ObjectStore.class, real));
        this.catalog = memory.catalog();
        this.store = memory.store();
        this.files =
                new TableShards(memory.groups(), () -> catalog.shards().get().size(), store, settings).files();
        this.worker = newWorker();
    }

    public TestWorker newWorker() {
        return new TestWorker(catalog, files, memory.groups().clock(), settings);
    }

    public StockTable createTable(Map<String, String> properties) {
        return createTable(StockTable.EVENTS, PartitionSpec.unpartitioned(), properties);
    }

    public StockTable createTable(Schema schema, PartitionSpec spec, Map<String, String> properties) {
        DefinitionChange definition = Definitions.first(schema, spec, SortOrder.unsorted(), properties);
        return new StockTable(this, memory.createTable(TENANT, definition).id());
    }

    public StockTable createTableOn(int shard) {
        DefinitionChange definition =
                Definitions.first(StockTable.EVENTS, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
        return new StockTable(
                this, memory.createTable(TENANT, shard, definition).id());
    }

    /** As UNDROP copies it, except that no home shard names the copy. */
    public StockTable copyOf(StockTable table) {
        Names staging = Reflection.newProxy(Names.class, (_, _, arguments) -> {
            Function<?, ?> definition = (Function<?, ?>) arguments[2];
            return memory.createTable(TENANT, (DefinitionChange) definition.apply(null))
                    .id();
        });
        long pin = catalog.pins()
                .pin(table.ref, OptionalLong.empty(), Duration.ofMinutes(1))
                .getNumber();
        TenantAccount tenant = new TenantAccount(TENANT, "acme", SHARD);
        StockTable copy = new StockTable(
                this,
                new DroppedTableCopy(catalog, staging, files, tenant, table.id, pin, TableName.getDefaultInstance())
                        .run());
        copy.writer.lastNumber = table.writer.lastNumber;
        return copy;
    }

    /** Moves the clock, and runs nothing. */
    public void advance(Duration duration) {
        memory.advance(duration);
    }

    /** Runs expiry, collection and sweeps until none is due. */
    public void collect() {
        run(Chore.COLLECT, Chore.SWEEP);
    }

    /** Runs all maintenance until none is due. */
    public void maintain() {
        run(Chore.values());
    }

    /** Lets so much time pass, with collection running, that only what is needed for good can be left. */
    public void collectForDays() {
        for (int day = 0; day < 6; day++) {
            advance(Duration.ofDays(1));
            collect();
        }
    }

    private void run(Chore... chores) {
        boolean any = true;
        for (int round = 0; any; round++) {
            assertThat(round).as("rounds of maintenance").isLessThan(1000);
            memory.tidy();
            any = false;
            for (Chore chore : chores) {
                any |= worker.step(chore);
            }
        }
    }
}
