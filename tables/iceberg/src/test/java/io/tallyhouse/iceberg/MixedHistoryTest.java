package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.render.ConflictMarks;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random native and engine commits, loads and expiry. What Iceberg reads must be what a plain model holds. */
class MixedHistoryTest {
    private record State(Map<String, Long> sequenceByPath, boolean append, int restored) {}

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "40"));
    private final List<State> states = new ArrayList<>(List.of(new State(Map.of(), false, 0)));
    private final Map<String, ContentFile<?>> files = new HashMap<>();
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyListedSnapshotReadsAsTheModelSays(long seed) {
        random = new Random(seed);
        for (int step = 1; step <= 150; step++) {
            change();
            if (random.nextInt(4) == 0) {
                assertThat(lake.newNode()
                                .renderedObjects()
                                .resolve(table.id(), PromisedNames.list(lake.head(table), 0), ""))
                        .isPresent();
            }
            if (random.nextInt(20) == 0) {
                lake.collectAfter(random.nextBoolean() ? Duration.ofHours(30) : Duration.ofMinutes(1), table);
            }
            if (step % 50 == 0) {
                verify();
            }
        }
        lake.memory.drop(table.id());
        lake.collectAfter(MemoryLake.AGES, table);
        assertThat(lake.rendered(table)).isEmpty();
    }

    private void change() {
        Map<String, Long> live = new TreeMap<>(states.getLast().sequenceByPath());
        List<DataFile> data = live.keySet().stream()
                .map(files::get)
                .filter(DataFile.class::isInstance)
                .map(DataFile.class::cast)
                .toList();
        long id = states.size();
        int kind = data.isEmpty() ? random.nextInt(2) : random.nextInt(12);
        DataFile old = data.isEmpty() ? null : data.get(random.nextInt(data.size()));
        DataFile fresh = lake.dataFile(table, id);
        long target = 0;
        switch (kind) {
            case 0, 2, 3, 4 -> lake.commit(table, Operation.APPEND, List.of(add(live, fresh, id)), List.of());
            case 1, 5 ->
                lake.engine(table).newAppend().appendFile(add(live, fresh, id)).commit();
            case 6 ->
                lake.commit(table, Operation.REPLACE, List.of(add(live, fresh, id - 1)), List.of(remove(live, old)));
            case 7 ->
                lake.engine(table)
                        .newOverwrite()
                        .deleteFile(remove(live, old))
                        .addFile(add(live, fresh, id))
                        .commit();
            case 8 ->
                rewrite()
                        .deleteFile(remove(live, old))
                        .addFile(add(live, fresh, id - 1))
                        .dataSequenceNumber(id - 1)
                        .commit();
            case 9 ->
                deleteByKey(add(
                        live, lake.deleteFile(table, old).ofEqualityDeletes(1).build(), id));
            case 10 -> {
                target = Math.max(1, id - 1 - random.nextInt(10));
                lake.catalog.commits().restore(table, target, List.of());
                live = new TreeMap<>(states.get((int) target).sequenceByPath());
            }
            default -> {
                Table engine = lake.engine(table);
                lake.commit(table, Operation.DELETE, List.of(), List.of(remove(live, old)));
                if (engine.spec().fields().size() == 1) {
                    engine.updateSpec().addField(Expressions.bucket("id", 3)).commit();
                }
            }
        }
        if (kind == 7 || kind == 8 || kind == 1 || kind == 5 || kind == 9) {
            forgetDeletesThatTheEngineDropped(live);
        }
        states.add(new State(live, kind <= 5, (int) target));
    }

    /** These files have no rows to search, so once some have moved, only a writer that says what it read can delete. */
    private void deleteByKey(DeleteFile keys) {
        try {
            lake.engine(table).newRowDelta().addDeletes(keys).commit();
        } catch (CommitFailedException refusal) {
            assertThat(refusal).hasMessageContaining("may have moved");
            assertThat(lake.catalog.tables().describe(table).getLastMove()).isPositive();
            lake.commit(table, Operation.DELETE, List.of(keys), List.of());
        }
    }

    private RewriteFiles rewrite() {
        Table engine = lake.engine(table);
        return engine.newRewrite().validateFromSnapshot(engine.currentSnapshot().snapshotId());
    }

    /** Iceberg's writers drop delete files that are older than every data file, which changes no row. */
    private void forgetDeletesThatTheEngineDropped(Map<String, Long> live) {
        Set<String> kept = lake.catalog.tables().files(table, FileScan.getDefaultInstance()).getFilesList().stream()
                .map(entry -> TablePaths.uri(table.id(), entry.getPath()))
                .collect(Collectors.toSet());
        long oldestData = live.keySet().stream()
                .filter(path -> files.get(path) instanceof DataFile)
                .mapToLong(live::get)
                .min()
                .orElseThrow();
        live.keySet()
                .removeIf(path ->
                        files.get(path) instanceof DeleteFile && live.get(path) <= oldestData && !kept.contains(path));
    }

    private void verify() {
        Table engine = lake.engine(table);
        List<Snapshot> listed = Lists.newArrayList(engine.snapshots());
        Snapshot oldest = listed.getFirst();
        assertThat(listed.getLast().sequenceNumber()).isEqualTo(states.size() - 1);
        Collections.shuffle(listed, random);
        for (Snapshot snapshot : listed) {
            int id = (int) snapshot.sequenceNumber();
            assertThat(Maps.filterKeys(read(engine, snapshot), this::isOfTable))
                    .as("snapshot %d", id)
                    .isEqualTo(states.get(id).sequenceByPath());
            SnapshotChanges changes =
                    SnapshotChanges.builderFor(engine).snapshot(snapshot).build();
            assertThat(locations(changes.addedDataFiles(), changes.addedDeleteFiles()))
                    .containsExactlyInAnyOrderElementsOf(onlyIn(id, id - 1));
            if (snapshot != oldest) {
                assertThat(locations(changes.removedDataFiles(), changes.removedDeleteFiles()))
                        .containsExactlyInAnyOrderElementsOf(
                                Sets.union(onlyIn(id - 1, id), Sets.union(markedAsRemoved(id), markedAsRevived(id))));
            }
        }
        List<String> appended = new ArrayList<>();
        for (int id = (int) oldest.sequenceNumber() + 1; id < states.size(); id++) {
            appended.addAll(states.get(id).append() ? onlyIn(id, id - 1) : Set.of());
        }
        assertThat(SnapshotUtil.oldestAncestor(engine)).isEqualTo(oldest);
        assertThat(MemoryLake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(oldest.snapshotId())))
                .containsExactlyInAnyOrderElementsOf(appended);
    }

    /** The data files that stay while an equality delete of theirs goes, or comes back. */
    private Set<String> markedAsRemoved(int id) {
        if (states.get(id).restored() == 0) {
            return Set.of();
        }
        Map<String, Long> sequences = new HashMap<>(states.get(id - 1).sequenceByPath());
        sequences.putAll(states.get(id).sequenceByPath());
        Set<String> changed = Sets.union(onlyIn(id, id - 1), onlyIn(id - 1, id));
        return Sets.filter(
                Sets.difference(sequences.keySet(), changed),
                path -> files.get(path) instanceof DataFile data
                        && changed.stream()
                                .anyMatch(other -> files.get(other) instanceof DeleteFile deletes
                                        && deletes.specId() == data.specId()
                                        && deletes.partition().equals(data.partition())
                                        && sequences.get(other) > sequences.get(path)));
    }

    /** The data files that a restore brings back, if the table has had other delete files since the restored snapshot. */
    private Set<String> markedAsRevived(int id) {
        int restored = states.get(id).restored();
        boolean hadOtherDeletes = restored > 0
                && IntStream.range(restored, id)
                        .mapToObj(later -> Sets.union(onlyIn(later, restored), onlyIn(restored, later)))
                        .flatMap(Set::stream)
                        .anyMatch(path -> files.get(path) instanceof DeleteFile);
        return Sets.filter(onlyIn(id, id - 1), path -> hadOtherDeletes && files.get(path) instanceof DataFile);
    }

    private static Map<String, Long> read(Table engine, Snapshot snapshot) {
        Map<String, Long> found = new HashMap<>();
        for (ManifestFile manifest : snapshot.allManifests(engine.io())) {
            InputFile content = engine.io().newInputFile(manifest.path());
            List<Long> sequences = new ArrayList<>();
            ManifestInput.ofOwnFiles()
                    .forEachLive(manifest, content, engine.specs().get(manifest.partitionSpecId()), entry -> {
                        assertThat(found.put(
                                        entry.file().location(), entry.file().dataSequenceNumber()))
                                .isNull();
                        sequences.add(entry.file().dataSequenceNumber());
                    });
            assertThat(manifest.length()).isEqualTo(content.getLength());
            assertThat(sequences).hasSize(manifest.addedFilesCount() + manifest.existingFilesCount());
            assertThat(manifest.minSequenceNumber())
                    .isEqualTo(
                            sequences.stream().mapToLong(Long::longValue).min().orElse(manifest.sequenceNumber()));
        }
        return found;
    }

    private Set<String> onlyIn(int one, int other) {
        return Sets.difference(
                states.get(one).sequenceByPath().keySet(),
                states.get(other).sequenceByPath().keySet());
    }

    private boolean isOfTable(String location) {
        return !ConflictMarks.isMark(table.id(), location);
    }

    private List<String> locations(Iterable<DataFile> data, Iterable<DeleteFile> deletes) {
        return Streams.stream(Iterables.<ContentFile<?>>concat(data, deletes))
                .map(ContentFile::location)
                .filter(this::isOfTable)
                .toList();
    }

    private <F extends ContentFile<F>> F add(Map<String, Long> live, F file, long sequence) {
        files.put(file.location(), file);
        live.put(file.location(), sequence);
        return file;
    }

    private static DataFile remove(Map<String, Long> live, DataFile file) {
        live.remove(file.location());
        return file;
    }
}
