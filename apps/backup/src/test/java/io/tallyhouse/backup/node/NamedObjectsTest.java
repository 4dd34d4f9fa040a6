package io.tallyhouse.backup.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.table.MemoryCatalog;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamedObjectsTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));

    private final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
    private final TableShards shards = clients(memory.groups());

    @Test
    void pagesNameEachNeededObjectOnceAndNoDoomedOne() {
        List<String> needed = new ArrayList<>();
        for (int number = 0; number < 250; number++) {
            TableRef table = newTable();
            Commit commit = upload(table, number == 120 ? 2_500 : number % 2);
            shards.catalog().commits().commit(table, commit);
            if (number % 7 == 0) {
                memory.drop(table.id());
            } else {
                needed.addAll(keys(table, commit));
            }
        }
        memory.tidy();

        assertThat(listed()).hasSameSizeAs(needed).hasSameElementsAs(needed);
    }

    @Test
    void theFilesOfACommitThatHasBegunToLandAreNamed() {
        TableRef table = newTable();
        Commit commit = upload(table, 3_000);
        assertThatThrownBy(() -> clients(new DyingOnceLanding(table.id()))
                        .catalog()
                        .commits()
                        .commit(table, commit))
                .hasMessageContaining("begun to land");

        assertThat(listed()).hasSameElementsAs(keys(table, commit));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreThatTablesLostFiles(boolean ofThatCommitToo) {
        TableRef table = newTable();
        SnapshotDraft files = upload(table, 3_000).getSnapshots(0);
        Commit first = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().addAdd(files.getAdd(0)))
                .build();
        Commit rest =
                Commit.newBuilder().addSnapshots(files.toBuilder().removeAdd(0)).build();
        shards.catalog().commits().commit(table, first);
        String lost = keys(table, first).getFirst();
        memory.store().deleteAll(List.of(memory.store().find(lost).orElseThrow().version()));
        assertThatThrownBy(() -> clients(new DyingOnceLanding(table.id()))
                        .catalog()
                        .commits()
                        .commit(table, rest))
                .hasMessageContaining("begun to land");
        if (ofThatCommitToo) {
            memory.store()
                    .deleteAll(List.of(memory.store()
                            .find(keys(table, rest).getLast())
                            .orElseThrow()
                            .version()));
        }

        assertThat(listed()).hasSize(3_000).contains(lost);
    }

    @Test
    void aPostedFileThatARebuildHasLeftWithoutAPlaceIsNamed() {
        TableRef table = memory.createTable(
                SCHEMA, PartitionSpec.unpartitioned(), Map.of("history.expire.max-snapshots-to-keep", "1"));
        Commit.Builder post = Commit.newBuilder();
        SnapshotDraft.Builder append = post.addSnapshotsBuilder();
        for (String path : List.of("data/a", "data/b")) {
            append.addAddBuilder().setPath(path).setSizeBytes(1).setRecordCount(1);
            post.addAttachmentsBuilder().setPath(path).setContent(ByteString.copyFromUtf8("x"));
        }
        shards.catalog().commits().commit(table, post.build());
        packAndCollect();
        assertThat(listed()).hasSize(1);
        String gone = shards.catalog()
                .tables()
                .files(table, FileScan.newBuilder().setLimit(1).build())
                .getFiles(0)
                .getPath();
        Runnable rebuild = memory.groups().saveForRebuild(1);
        Commit.Builder removal = Commit.newBuilder().setBaseSnapshotId(1);
        removal.addSnapshotsBuilder().setOperation(Operation.DELETE).addRemove(gone);
        shards.catalog().commits().commit(table, removal.build());
        packAndCollect();
        packAndCollect();

        rebuild.run();
        shards.packer().recoverPacks(table.id());

        assertThat(listed()).hasSize(2).contains(TablePaths.key(table.id(), gone));
    }

    @Test
    void aHoldHidesGarbageFromTheCollectorUntilItIsReleasedOrLapses() {
        TableRef table = newTable();
        shards.catalog().commits().commit(table, upload(table, 3));
        Upkeep upkeep = shards.catalog().upkeep();
        shards.backups().hold(1, 7, Duration.ofMinutes(10));
        shards.backups().hold(1, 8, Duration.ofMinutes(2));
        memory.drop(table.id());
        memory.tidy();

        shards.backups().release(1, 7, 0);
        assertThat(upkeep.doomed(table.id(), 10)).isEmpty();
        memory.advance(Duration.ofMinutes(2));
        assertThat(upkeep.doomed(table.id(), 10)).hasSize(3);
        assertThat(shards.survey(1).hasBackupAgeMs()).isFalse();
    }

    private void packAndCollect() {
        memory.advance(Duration.ofHours(2));
        Upkeep upkeep = shards.catalog().upkeep();
        upkeep.claim(1, Upkeep.Chore.PACK, 10, Duration.ofMinutes(1))
                .forEach(due -> upkeep.pack(due, memory.groups().clock()));
        memory.tidy();
        for (TableId table : upkeep.claim(1, Upkeep.Chore.COLLECT, 10, Duration.ofMinutes(1))) {
            List<ObjectVersion> doomed = upkeep.doomed(table, 10);
            memory.store().deleteAll(doomed);
            upkeep.forget(table, doomed, true);
        }
    }

    private List<String> listed() {
        List<String> keys = new ArrayList<>();
        String after = "";
        do {
            StepReply page = new NamedObjects(shards, memory.store()).page(1, after);
            page.getObjectsList().forEach(object -> keys.add(object.getKey()));
            after = page.getResumeAfter();
        } while (!after.isEmpty());
        return keys;
    }

    private TableShards clients(Groups groups) {
        return new TableShards(groups, () -> MemoryCatalog.SHARDS, memory.store(), Settings.DEFAULTS);
    }

    private TableRef newTable() {
        return memory.createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());
    }

    private Commit upload(TableRef table, int files) {
        SnapshotDraft.Builder append = SnapshotDraft.newBuilder();
        for (int number = 0; number < files; number++) {
            String path = "data/" + number;
            memory.store().put(TablePaths.key(table.id(), path), new ByteArrayInputStream(new byte[1]));
            append.addAddBuilder()
                    .setPath(path)
                    .setFormat("AVRO")
                    .setSizeBytes(1)
                    .setRecordCount(1);
        }
        return Commit.newBuilder().addSnapshots(append).build();
    }

    private static List<String> keys(TableRef table, Commit commit) {
        return commit.getSnapshots(0).getAddList().stream()
                .map(file -> TablePaths.key(table.id(), file.getPath()))
                .toList();
    }

    /** The way to the shards of a node that dies as soon as its commit has begun to land. */
    private final class DyingOnceLanding implements Groups {
        private final TableId table;

        DyingOnceLanding(TableId table) {
            this.table = table;
        }

        @Override
        public Level level() {
            return Level.NEWEST;
        }

        @Override
        public CompletableFuture<ByteString> propose(int group, ByteString command) {
            return shards.backups().landingAmong(group, List.of(table)).isEmpty()
                    ? memory.groups().propose(group, command)
                    : CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the node has died"));
        }

        @Override
        public CompletableFuture<ByteString> query(int group, ByteString query) {
            return memory.groups().query(group, query);
        }

        @Override
        public Optional<String> leader(int group) {
            return Optional.empty();
        }

        @Override
        public Set<Integer> ledHere() {
            return Set.of();
        }
    }
}
