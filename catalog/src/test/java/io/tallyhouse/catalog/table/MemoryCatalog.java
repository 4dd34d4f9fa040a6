package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.shard.ShardBackups;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.runtime.Settings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;

/** The real table shards over rows and a store in memory, on a clock that only the test moves. */
public final class MemoryCatalog {
    public static final int SHARDS = 2;

    private final MemoryGroups groups = new MemoryGroups();
    private final MemoryObjectStore store = new MemoryObjectStore(groups.clock());
    private final AtomicLong serials = new AtomicLong();
    private final MemorySplits splits = new MemorySplits(groups, SHARDS);
    private final TableShards shards;

    private volatile int rules = Level.NEWEST.rules();

    public MemoryCatalog(Settings settings) {
        this(settings, UnaryOperator.identity());
    }

    /** @param storeSeenByCatalog lets a test stall or fail the checks of a commit */
    public MemoryCatalog(Settings settings, UnaryOperator<ObjectStore> storeSeenByCatalog) {
        for (int shard = 1; shard <= SHARDS; shard++) {
            groups.host(shard, new ShardMachine(new Tables(), new HomeMachine()));
        }
        shards = new TableShards(groups, splits, storeSeenByCatalog.apply(store), settings);
    }

    /** As a node sees it whose map has only the first shard so far. */
    public Catalog catalogOfALaggingNode() {
        ShardCount lagging = new ShardCount() {
            @Override
            public int known() {
                return 1;
            }

            @Override
            public CompletableFuture<Integer> latest() {
                return CompletableFuture.completedFuture(SHARDS);
            }
        };
        return new TableShards(groups, lagging, store, Settings.DEFAULTS).catalog();
    }

    /** Meanwhile, commands are as an earlier release logged them. */
    public <T> T byEarlierRules(Supplier<T> work) {
        followRules(CommandRules.RELEASE_0_2);
        try {
            return work.get();
        } finally {
            followRules(Level.NEWEST.rules());
        }
    }

    /** From now on, commands are as the release with these {@link CommandRules} logged them. */
    public void followRules(int release) {
        rules = release;
    }

    public Catalog catalog() {
        return shards.catalog();
    }

    public TableLifecycle lifecycle() {
        return shards.lifecycle();
    }

    ShardBackups backups() {
        return shards.backups();
    }

    public MemoryObjectStore store() {
        return store;
    }

    /** The store as a node's readers see it, with the files that came attached to commits. */
    public ObjectStore files() {
        return shards.files();
    }

    public MemorySplits splits() {
        return splits;
    }

    public MemoryGroups groups() {
        return groups;
    }

    /** A table of tenant 1 in shard 1, named {@code test.t<serial>}. */
    public TableRef createTable(Schema schema, PartitionSpec spec, Map<String, String> properties) {
        return createTable(1, Definitions.first(schema, spec, SortOrder.unsorted(), properties));
    }

    public TableRef createTable(int tenant, DefinitionChange definition) {
        return createTable(tenant, 1, definition);
    }

    public TableRef createTable(int tenant, int shard, DefinitionChange definition) {
        TableId id = new TableId(tenant, shard, serials.incrementAndGet());
        TableName name = TableName.newBuilder()
                .addNamespace("test")
                .setName("t" + id.serial())
                .build();
        lifecycle().create(id, Optional.of(name), false, definition, deadline(id));
        return new TableRef(id, name);
    }

    public TableRef rename(TableId table, String name) {
        TableName to = TableName.newBuilder().addNamespace("test").setName(name).build();
        lifecycle().rename(table, lifecycle().naming(table).version(), to, deadline(table));
        return new TableRef(table, to);
    }

    public void drop(TableId table) {
        lifecycle().drop(table, lifecycle().naming(table).version(), deadline(table), OptionalLong.empty());
    }

    /** Moves the clock, and does nothing else. */
    public void advance(Duration duration) {
        groups.advance(duration);
    }

    /** One step in each shard; false if none was due. */
    public boolean tidyOnce() {
        return catalog().shards().get().stream().map(shards::tidy).reduce(false, Boolean::logicalOr);
    }

    /** Does all the upkeep that is due and needs no worker. */
    public void tidy() {
        for (int steps = 0; tidyOnce(); steps++) {
            assertThat(steps).as("steps of tidying without end").isLessThan(1_000_000);
        }
    }

    public void beginEra(int shard) {
        shards.beginEra(shard);
    }

    long slowedTables() {
        return shards.slowedTables();
    }

    Survey survey() {
        return shards.survey(1);
    }

    public Census census(int shard) {
        return shards.survey(shard).getCensus();
    }

    /** How many rows mention the table, in its own range or in the shard's queues. */
    public long rowsOf(TableId table) {
        byte[] own = Bytes.concat(Ints.toByteArray(table.tenant()), Longs.toByteArray(table.serial()));
        return groups.rows(table.shard()).keys().stream()
                .filter(key -> Bytes.indexOf(key, own) == (key[0] == Rows.BULKY ? 1 : 0) || isQueued(key, table))
                .count();
    }

    private static boolean isQueued(byte[] key, TableId table) {
        ByteBuffer fields = ByteBuffer.wrap(key);
        return key.length == 26
                && fields.getInt(0) == 0
                && fields.getInt(6) == table.tenant()
                && fields.getLong(18) == table.serial();
    }

    private long deadline(TableId table) {
        return lifecycle().naming(table).logTimeMs() + 10_000;
    }

    private final class Tables implements StateMachine {
        private final TableMachine real = new TableMachine();

        @Override
        public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
            // Two messages end to end are read as one, and the later one's fields win.
            ByteString policy = TableCommand.newBuilder()
                    .setPolicy(Policy.newBuilder().setRules(rules))
                    .build()
                    .toByteString();
            return real.apply(rules == Level.NEWEST.rules() ? command : command.concat(policy), position, rows);
        }

        @Override
        public ByteString query(ByteString query, LogPosition position, Rows rows) {
            return real.query(query, position, rows);
        }

        @Override
        public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
            real.rebuilt(gap, position, rows);
        }
    }
}
