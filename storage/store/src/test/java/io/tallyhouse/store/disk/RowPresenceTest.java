package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowPresenceTest {
    private static final int LIVE_ROWS = 1_000;

    private final RowPresence rows = new RowPresence(LIVE_ROWS);
    private final NavigableSet<byte[]> database = new TreeSet<>(Arrays::compareUnsigned);
    private final Random random = new Random(1);

    @Test
    void itHasEveryRowAndRulesOutNearlyAllOthersHoweverManyHaveComeAndGone() {
        int renewals = 0;
        for (int round = 0; round < 500; round++) {
            churn(100);
            if (rows.isDue()) {
                renewals++;
                rows.renew(database.size(), from -> {
                    List<byte[]> page =
                            database.tailSet(from).stream().limit(100).toList();
                    churn(5);
                    return page;
                });
            }
            assertThat(database).allMatch(rows::mayHave);
        }
        assertThat(renewals).isBetween(40, 60);
        assertThat(IntStream.range(0, 10_000)
                        .filter(number -> rows.mayHave(key(number)))
                        .count())
                .isLessThan(100);
    }

    @Test
    void aRenewalThatFailsLeavesTheFilterWholeAndIsTriedAgain() {
        churn(100);
        rows.renew(100, from -> List.copyOf(database.tailSet(from)));

        assertThatThrownBy(() -> rows.renew(100, _ -> {
                    throw new IllegalStateException("unreadable");
                }))
                .hasMessage("unreadable");

        assertThat(database).allMatch(rows::mayHave);
        assertThat(rows.isDue()).isTrue();
    }

    @Test
    void aDatabaseThatIsOpenedAgainShowsEveryRowBeforeAndAfterItsFilterIsMade(@TempDir Path directory)
            throws IOException {
        List<byte[]> keys =
                IntStream.range(0, 10_000).mapToObj(RowPresenceTest::key).toList();
        try (IndexDatabase index = new IndexDatabase(directory)) {
            index.renewFilterIfDue(0);
            index.write(keys.stream().map(key -> new Edit(key, key)).iterator());
            assertThat(keys).allMatch(key -> index.get(key).isPresent());
        }
        try (IndexDatabase index = new IndexDatabase(directory)) {
            assertThat(keys).allMatch(key -> index.get(key).isPresent());
            index.renewFilterIfDue(keys.size());
            assertThat(keys)
                    .allMatch(key -> index.mayHave(key) && index.get(key).isPresent());
        }
    }

    private void churn(int puts) {
        for (int left = puts; left > 0; left--) {
            byte[] key = Section.ROWS.key("put/" + random.nextLong());
            rows.put(key);
            database.add(key);
            if (database.size() > LIVE_ROWS) {
                byte[] doomed = database.ceiling(Section.ROWS.key("put/" + random.nextLong()));
                database.remove(doomed == null ? database.first() : doomed);
            }
        }
    }

    private static byte[] key(int number) {
        return Section.ROWS.key("other/" + number);
    }
}
