package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.data.history.SnapshotPacker;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** What an engine's load asks of the shard, on a node that has never seen the table. */
class LoadCostTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));

    private final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
    private final TableRef table = memory.createTable(
            SCHEMA, PartitionSpec.builderFor(SCHEMA).identity("id").build(), Map.of());
    private final List<Integer> replyBytes = new ArrayList<>();
    private final Catalog node =
            new TableShards(measured(), memory.splits(), memory.store(), Settings.DEFAULTS).catalog();

    @Test
    void aLongHistoryTravelsCompressedOnceEveryNodeCanUnpackIt() {
        for (int job = 0; job < 200; job++) {
            SnapshotDraft.Builder draft = SnapshotDraft.newBuilder()
                    .putSummary("spark.app.id", "application_1700000000000_" + job)
                    .putSummary("engine-version", "4.0.1")
                    .putSummary("iceberg-version", "Apache Iceberg 1.12.0");
            memory.catalog()
                    .commits()
                    .commit(table, Commit.newBuilder().addSnapshots(draft).build());
        }
        List<ByteString> history = memory.catalog().tables().encodedSnapshots(table, 0, 1000);
        int historyBytes = history.stream().mapToInt(ByteString::size).sum();

        Pins.Loaded loaded = load();
        assertThat(loaded.packed().stream()
                        .map(block -> ByteString.copyFrom(SnapshotPacker.unpack(block)))
                        .reduce(ByteString::concat))
                .isEqualTo(history.subList(0, 192).stream().reduce(ByteString::concat));
        assertThat(loaded.snapshots()).isEqualTo(history.subList(192, 200));
        assertThat(replyBytes.getLast()).isLessThan(historyBytes / 3);

        memory.groups().setLevel(Level.SIX);
        assertThat(load().snapshots()).isEqualTo(history);
        assertThat(replyBytes.getLast()).isGreaterThan(historyBytes);
    }

    @Test
    void itBringsTheLayoutThatTheEnginesCommitIsCheckedAgainst() {
        long version = load().table().getDefinition().getVersion();

        TableLayout brought = node.tables().layout(table.id(), version);

        assertThat(replyBytes).hasSize(1);
        TableLayout read = memory.catalog().tables().layout(table.id(), version);
        assertThat(brought.definition()).isEqualTo(read.definition());
        assertThat(brought.schema().asStruct()).isEqualTo(read.schema().asStruct());
        assertThat(brought.specs()).isEqualTo(read.specs());
    }

    @Test
    void butALaterLayoutIsRead() {
        long version = load().table().getDefinition().getVersion();

        node.tables().layout(table.id(), version + 1);

        assertThat(replyBytes).hasSize(2);
    }

    private Pins.Loaded load() {
        return node.pins().load(table, OptionalLong.empty(), KnownTable.getDefaultInstance());
    }

    private Groups measured() {
        return Reflection.newProxy(Groups.class, (_, method, arguments) -> {
            Object result = method.invoke(memory.groups(), arguments);
            if (method.getName().equals("query")) {
                replyBytes.add(((ByteString) ((CompletableFuture<?>) result).join()).size());
            }
            return result;
        });
    }
}
