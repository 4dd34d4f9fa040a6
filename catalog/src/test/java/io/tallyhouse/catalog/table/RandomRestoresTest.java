package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.Awkward;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writers, other restores and cleanup come between a restore's tries, on a table that keeps only its head. */
final class RandomRestoresTest {
    private static final List<String> TAGGED_PATHS = List.of("a", "b", "c", "d");

    private final EventsTable table = new EventsTable(EventsTable.keepingLast(1));
    private final WatchedCatalog node = new WatchedCatalog(table.memory);
    private final long tagged =
            table.append(TAGGED_PATHS.stream().map(table::data).toArray(FileEntry[]::new));

    @ParameterizedTest
    @MethodSource("io.tallyhouse.catalog.Awkward#seeds")
    void eachLandsWithExactlyTheFilesOfItsTag(long seed) {
        Random random = new Random(seed * 7919);
        table.redefine(next -> next.putTags("good", tagged));
        AtomicInteger rivalsLeft = new AtomicInteger();
        node.beforeEach(command -> {
            if (command.hasLand() && rivalsLeft.getAndDecrement() > 0) {
                change(random);
            }
        });

        for (int round = 0; round < 8; round++) {
            change(random);
            rivalsLeft.set(random.nextInt(3));
            long restored =
                    node.catalog.commits().restore(table.ref, tagged, List.of()).getSnapshotId();
            assertThat(table.paths(restored)).as("round %d", round).containsExactlyInAnyOrderElementsOf(TAGGED_PATHS);
        }
    }

    private void change(Random random) {
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            long head = table.head().getSnapshotId();
            List<String> live = table.paths(head);
            switch (live.isEmpty() ? 0 : random.nextInt(6)) {
                case 0, 1 -> table.append(table.data("after-" + head));
                case 2 -> table.catalog.commits().restore(table.ref, tagged, List.of());
                default ->
                    table.commitAfterReading(head, draft(Operation.DELETE, List.of(), Awkward.pick(live, random)));
            }
        }
        table.collect();
    }
}
