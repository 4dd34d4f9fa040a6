package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.events.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the rule for when an id counts against a model in which each snapshot has its own set of landings. */
class DuplicatesModelTest {
    private static final int STEPS = 120;
    private static final int IDS = 8;
    private static final int WINDOW_MINUTES = 60;

    private record Landing(long id, long snapshotId, long minute) {}

    private final Warehouse warehouse = new Warehouse();
    private final NavigableMap<Long, Set<Landing>> landings = new TreeMap<>(Map.of(0L, Set.of()));
    private final List<String> story = new ArrayList<>();
    private StockTable table =
            warehouse.createTable(Map.of(Deduplication.KEY, "id", Deduplication.WINDOW, "" + WINDOW_MINUTES * 60));
    private long minute;
    private long nextRow = 1000;

    @AutoClose
    private final Sender sender = new Sender(warehouse);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void anIdCountsWhileTheHeadBuildsOnALandingWithinItsWindow(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(13)) {
                case 0, 1 -> restore(random);
                case 2 -> truncate(random, false);
                case 3 -> truncate(random, true);
                case 4 -> overwrite();
                case 5 -> deleteOneFile(random);
                case 6 -> pass(7 * random.nextInt(1, 4));
                case 7 -> copy();
                default -> post(random);
            }
        }
    }

    private void post(Random random) {
        List<Long> ids = random.longs(3, 0, IDS).boxed().toList();
        Set<Landing> next = new HashSet<>(now());
        List<Long> fresh = ids.stream()
                .distinct()
                .filter(id -> now().stream().noneMatch(was -> was.id() == id && minute < was.minute() + WINDOW_MINUTES))
                .toList();
        List<Long> expected =
                Stream.concat(table.ids().stream(), fresh.stream()).sorted().toList();
        story.add("post " + ids);

        Receipt receipt =
                sender.send(table, ids.stream().map("{'id':%d}"::formatted).collect(Collectors.joining()));

        assertThat(table.ids()).as("after %s", story).isEqualTo(expected);
        assertThat(receipt.duplicates()).hasValue(ids.size() - fresh.size());
        fresh.forEach(id -> next.add(new Landing(id, head(), minute)));
        landings.put(head(), next);
    }

    private void restore(Random random) {
        long target = Iterables.get(landings.descendingKeySet(), random.nextInt(1, 8), 0L);
        story.add("restore " + target);
        warehouse.catalog.commits().restore(table.ref, target, List.of());
        landed(landings.get(target));
    }

    /** Posts may land between its read and its commit. In a transaction, it may add rows too. */
    private void truncate(Random random, boolean inserts) {
        long read = head();
        List<FileEntry> files = table.dataFiles();
        if (files.isEmpty()) {
            return;
        }
        for (int posts = random.nextInt(3); posts > 0; posts--) {
            post(random);
        }
        Set<Landing> later = Sets.filter(now(), landing -> landing.snapshotId() > read);
        SnapshotDraft.Builder draft = removing(files);
        if (inserts) {
            draft.setOperation(Operation.OVERWRITE).addAdd(otherRow()).putSummary(Summaries.EMPTIED, "" + read);
        }
        story.add((inserts ? "truncate and insert at " : "truncate at ") + read);
        commit(Commit.newBuilder().setReadSnapshotId(read).addSnapshots(draft));
        landed(later);
    }

    /** As PyIceberg does it, with an empty snapshot in between. */
    private void overwrite() {
        Set<Landing> before = now();
        story.add("overwrite");
        commit(Commit.newBuilder()
                .setBaseSnapshotId(head())
                .addSnapshots(removing(table.dataFiles()))
                .addSnapshots(SnapshotDraft.newBuilder().addAdd(otherRow())));
        landings.put(head() - 1, before);
        landed(before);
    }

    private void deleteOneFile(Random random) {
        Set<Landing> before = now();
        List<FileEntry> files = table.dataFiles();
        if (!files.isEmpty()) {
            story.add("delete");
            table.remove(files.get(random.nextInt(files.size())));
            landed(before);
        }
    }

    private void copy() {
        Set<Landing> before = now();
        story.add("copy");
        table = warehouse.copyOf(table);
        landings.tailMap(1L).clear();
        landed(before);
    }

    /** Steps of seven minutes never meet the very end of a window. */
    private void pass(int minutes) {
        story.add("wait " + minutes);
        minute += minutes;
        warehouse.advance(Duration.ofMinutes(minutes));
        warehouse.memory.tidy();
    }

    private void landed(Set<Landing> kept) {
        landings.put(head(), table.dataFiles().isEmpty() ? Set.of() : Set.copyOf(kept));
    }

    private Set<Landing> now() {
        return landings.get(head());
    }

    private long head() {
        return table.head().getSnapshotId();
    }

    private FileEntry otherRow() {
        return table.writer.data(List.of(table.row(nextRow++, "eu")));
    }

    private void commit(Commit.Builder commit) {
        warehouse.catalog.commits().commit(table.ref, commit.build());
    }

    private static SnapshotDraft.Builder removing(List<FileEntry> files) {
        return SnapshotDraft.newBuilder()
                .setOperation(Operation.DELETE)
                .addAllRemove(Lists.transform(files, FileEntry::getPath));
    }
}
