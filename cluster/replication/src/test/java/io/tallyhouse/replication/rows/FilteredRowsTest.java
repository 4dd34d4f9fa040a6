package io.tallyhouse.replication.rows;

import static io.tallyhouse.replication.rows.FilteredRows.FIRST_MISSES;
import static io.tallyhouse.replication.rows.FilteredRows.MOST_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.replication.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what reaches the stored rows. {@link RowsTest} holds the answers against a model. */
class FilteredRowsTest {
    private static final int HEAP_BYTES = 64 << 10;

    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    private int lookUps;
    private int listings;

    private final FilteredRows rows = new FilteredRows(
            new Rows() {
                @Override
                public byte[] get(byte[] key) {
                    lookUps++;
                    return keys.contains(key) ? key : null;
                }

                @Override
                public Cursor scan(byte[] from, byte[] to) {
                    throw new UnsupportedOperationException();
                }
            },
            this::list,
            HEAP_BYTES);

    @Test
    void aTableWhoseRowsComeAndGoIsSeldomAskedForANewKey() {
        for (int file = 0; file < 10_000; file++) {
            assertThat(rows.get(key(1, file))).isNull();
            rows.adding(key(1, file));
            keys.add(key(1, file));
            keys.remove(key(1, file - 100));
        }

        assertThat(lookUps).isLessThan(500);
        assertThat(listings).isLessThan(100);
        assertThat(keys).allMatch(key -> rows.get(key) != null);
    }

    @Test
    void aRangeThatIsTooLongIsListedEverMoreRarely() {
        IntStream.rangeClosed(0, MOST_KEYS).forEach(file -> keys.add(key(1, -file)));

        IntStream.range(1, 1 << 14).forEach(file -> rows.get(key(1, file)));

        assertThat(listings).isEqualTo(12);
    }

    @Test
    void rangesThatAreMostlyFoundOrSeldomAskedAreNotListed() {
        keys.add(key(0, 0));
        for (int round = 0; round < 10 * FIRST_MISSES; round++) {
            var _ = rows.get(key(0, round % 2));
        }
        for (int round = 0; round < 2 * FIRST_MISSES; round++) {
            IntStream.range(1, HEAP_BYTES / 100).forEach(table -> rows.get(key(table, 1)));
        }

        assertThat(listings).isZero();
    }

    private Optional<List<byte[]>> list(byte[] prefix, int most) {
        listings++;
        return Optional.of(keys.stream()
                        .filter(key -> Arrays.mismatch(key, prefix) == prefix.length)
                        .toList())
                .filter(found -> found.size() <= most);
    }

    private static byte[] key(int table, int file) {
        return ByteBuffer.allocate(Rows.RANGE_BYTES + Integer.BYTES)
                .putInt(table)
                .putInt(Rows.RANGE_BYTES, file)
                .array();
    }
}
