package io.tallyhouse.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotLineTest {
    private final Random random = new Random();
    private long lastId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPackedLineIsAlwaysThePlainListOfItsSnapshots(int seed) {
        random.setSeed(seed);
        SnapshotLine line = SnapshotLine.EMPTY;
        List<ListedSnapshot> expected = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            int choice = expected.isEmpty() ? 0 : random.nextInt(5);
            if (choice <= 2) {
                List<ListedSnapshot> later = next(1 + random.nextInt(choice == 0 ? 200 : 3));
                line = line.plus(later);
                expected.addAll(later);
            } else if (choice == 3) {
                long first = expected.getFirst().id() + random.nextInt(-5, 100);
                long last = expected.getLast().id() - random.nextInt(-50, 100);
                line = line.within(first, last);
                expected.removeIf(snapshot -> snapshot.id() < first || snapshot.id() > last);
            } else {
                long maxBytes = shownBytes(expected) - random.nextInt(-1000, 80_000);
                line = line.fitting(maxBytes);
                while (expected.size() > 1 && shownBytes(expected) > maxBytes) {
                    expected.removeFirst();
                }
            }
            line = random.nextBoolean() ? line.closed() : line;
            assertSame(line, expected);
        }
    }

    @Test
    void aClosedLineTakesLessThanAThirdOfItsSnapshotsMemory() {
        random.setSeed(1);
        List<ListedSnapshot> snapshots = next(1000);

        assertThat(SnapshotLine.EMPTY.plus(snapshots).closed().weightBytes())
                .isLessThan(snapshots.stream()
                                .mapToLong(ListedSnapshot::weightBytes)
                                .sum()
                        / 3);
    }

    private void assertSame(SnapshotLine line, List<ListedSnapshot> expected) {
        assertThat(contents(line.closed())).isEqualTo(contents(expected));
        assertThat(contents(line.stretches().stream()
                        .flatMap(stretch -> stretch.snapshots().stream())
                        .toList()))
                .isEqualTo(contents(expected));
        assertThat(line.schemaIds()).isEqualTo(Lists.transform(expected, ListedSnapshot::schemaId));
        assertThat(line.firstId())
                .isEqualTo(expected.isEmpty() ? 0 : expected.getFirst().id());
        long id = line.firstId() + random.nextInt(-3, expected.size() + 10);
        assertThat(line.closed().withId(id).map(ListedSnapshot::id))
                .isEqualTo(expected.stream()
                        .map(ListedSnapshot::id)
                        .filter(other -> other == id)
                        .findAny());
        if (!expected.isEmpty()) {
            ListedSnapshot any = expected.get(random.nextInt(expected.size()));
            assertThat(line.closed().shownAs(any.shownId()).map(ListedSnapshot::id))
                    .contains(any.id());
        }
    }

    private static List<String> contents(List<ListedSnapshot> snapshots) {
        return snapshots.stream()
                .map(snapshot -> snapshot.id() + " " + snapshot.shownId() + " " + snapshot.timestampMs() + " "
                        + snapshot.length())
                .toList();
    }

    private static long shownBytes(List<ListedSnapshot> snapshots) {
        return snapshots.stream().mapToLong(ListedSnapshot::shownBytes).sum();
    }

    /** As Spark makes them, with a few gaps among their ids. */
    private List<ListedSnapshot> next(int count) {
        List<ListedSnapshot> snapshots = new ArrayList<>();
        while (snapshots.size() < count) {
            lastId += random.nextInt(50) == 0 ? 7 : 1;
            snapshots.add(ListedSnapshot.of(Snapshot.newBuilder()
                    .setId(lastId)
                    .setAlias(random.nextLong(SnapshotIds.MIN_ALIAS, Long.MAX_VALUE))
                    .setTimestampMs(1000 * lastId + random.nextInt(1000))
                    .setSchemaId((int) (lastId / 100))
                    .putSummary("app-id", "application_1700000000000_" + lastId / 10)
                    .putSummary("engine-name", "spark")
                    .putSummary("iceberg-version", "Apache Iceberg 1.12.0 (commit 0123456789abcdef0123456789abcdef)")
                    .build()));
        }
        return snapshots;
    }
}
