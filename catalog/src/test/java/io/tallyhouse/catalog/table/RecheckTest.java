package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Collection racing with the checks that a commit makes outside the log. */
class RecheckTest {
    private static final Runnable NOTHING = () -> {};

    /** One of these runs after each answer of the store. */
    private final Deque<Runnable> races = new ArrayDeque<>();

    private final MemoryCatalog memory = new MemoryCatalog(
            Settings.DEFAULTS,
            store -> Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
                Object answer = method.invoke(store, arguments);
                if (!races.isEmpty()) {
                    races.remove().run();
                }
                return answer;
            }));
    private final EventsTable table = new EventsTable(memory, EventsTable.keepingLast(1));

    @Test
    void olderGarbageOvertakesOnlyTheFirstCheck() {
        FileEntry early = table.data("early");
        IntStream.range(0, 20).forEach(number -> addAndRemove(table.data("garbage-" + number)));
        IntStream.range(0, 20).forEach(_ -> races.add(this::forgetOne));

        assertThat(table.paths(table.append(early))).containsExactly("early");
        assertThat(races).as("all but two checks are left").hasSize(18);
    }

    @Test
    void aFileThatIsAddedAndCollectedDuringItsRecheckIsRefused() {
        FileEntry file = table.data("a");
        addAndRemove(table.data("garbage"));
        races.add(table::collect);
        races.add(() -> {
            addAndRemove(file);
            table.collect();
        });

        assertRefused(Failure.INVALID, "missing", () -> table.append(file));
    }

    @Test
    void collectedCompactionOutputCostsAnOlderUploadNoRecheck() {
        FileEntry early = table.data("early");
        addAndRemove(table.data(TablePaths.COMPACTED + "a"));
        table.collect();
        races.addAll(List.of(NOTHING, NOTHING));

        assertThat(table.paths(table.append(early))).containsExactly("early");
        assertThat(races).as("the store was asked once").hasSize(1);
    }

    @Test
    void compactionOutputThatIsCollectedAfterItsCheckIsRefused() {
        FileEntry file = table.data(TablePaths.COMPACTED + "a");
        addAndRemove(file);
        races.add(table::collect);

        assertRefused(Failure.INVALID, "missing", () -> table.append(file));
    }

    /** The shard sends the commit back at its first file, without having looked at the second. */
    @Test
    void aDoomedFileBehindAnOldOneIsRefusedThoughTheStoreStillHasIt() {
        FileEntry early = table.data("early");
        FileEntry doomed = table.data("z-doomed");
        addAndRemove(table.data("garbage"));
        addAndRemove(doomed);
        forgetOne();
        races.addAll(List.of(NOTHING, table::collect));

        assertRefused(Failure.INVALID, "z-doomed", () -> table.append(early, doomed));
    }

    @Test
    void aManifestThatIsCollectedDuringARecheckIsNotRecordedAgain() {
        MetadataObject early = manifest("early");
        MetadataObject doomed = manifest("z-doomed");
        record(table.append(table.data("first")), doomed);
        addAndRemove(table.data("garbage"));
        forgetOne();
        races.add(table::collect);

        assertRefused(Failure.CONFLICT, "z-doomed", () -> record(table.head().getSnapshotId(), early, doomed));
    }

    private void addAndRemove(FileEntry file) {
        table.commitAfterReading(table.append(file), draft(Operation.DELETE, List.of(), file.getPath()));
        memory.tidy();
    }

    private void forgetOne() {
        Upkeep upkeep = table.catalog.upkeep();
        List<ObjectVersion> doomed = upkeep.doomed(table.id, 1);
        memory.store().deleteAll(doomed);
        upkeep.forget(table.id, doomed, true);
    }

    private MetadataObject manifest(String path) {
        StoredObject object = memory.store().put(TablePaths.key(table.id, path), new byte[3]);
        return MetadataObject.newBuilder()
                .setPath(path)
                .setWriteId(object.writeId())
                .setWrittenAtMs(object.writtenAtMs())
                .build();
    }

    private void record(long snapshotId, MetadataObject... objects) {
        table.catalog
                .commits()
                .recordRendering(
                        table.id,
                        RenderingDraft.newBuilder()
                                .setRendering(
                                        Rendering.newBuilder().setName("list").setSnapshotId(snapshotId))
                                .addAllNewObjects(List.of(objects))
                                .build());
    }
}
