package io.tallyhouse.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays a day of a busy partition, a file every 3 seconds, on entries alone. */
class TiersTest {
    private static final int FILES_A_DAY = 28_800;
    private static final int FOOTER_BYTES = 4000;
    private static final int BYTES_PER_ROW = 50;

    private final Tiers tiers = new Tiers(128 << 20, 10_000_000);
    private final List<FileEntry> live = new ArrayList<>();
    private long sequenceNumber;
    private long rowsRewritten;

    @ParameterizedTest
    @CsvSource({"1, 16, 4", "1, 64, 4", "100, 16, 4", "100, 64, 3", "10000, 16, 2", "10000, 64, 2"})
    void keepsFewSmallFilesAndRewritesARowOnlyAFewTimes(int rowsPerFile, int filesPerTurn, double mostRewrites) {
        long mostSmallFiles = 0;
        for (int file = 1; file <= FILES_A_DAY; file++) {
            live.add(entry(rowsPerFile));
            if (file % filesPerTurn == 0) {
                mostSmallFiles = Math.max(mostSmallFiles, smallFiles());
                turn(false);
            }
        }
        double rewrites = rowsRewritten / (double) FILES_A_DAY / rowsPerFile;

        assertThat(rewrites).isBetween(1.0, mostRewrites);
        assertThat(mostSmallFiles).isLessThan(filesPerTurn + 4L * Tiers.FAN_IN);
        turn(true);
        assertThat(smallFiles()).isLessThan(5);
    }

    @ParameterizedTest
    @CsvSource({"1000, 10"})
    void aTrickleIntoAQuietPartitionRewritesARowLogarithmically(int files, double mostRewrites) {
        for (int file = 0; file < files; file++) {
            live.add(entry(1));
            turn(true);
        }

        assertThat(rowsRewritten / (double) files).isLessThan(mostRewrites);
        assertThat(live).hasSizeLessThan(Tiers.FAN_IN);
    }

    private void turn(boolean quiet) {
        for (List<FileEntry> merge : tiers.merges(live, quiet)) {
            long rows = merge.stream().mapToLong(FileEntry::getRecordCount).sum();
            live.removeAll(new HashSet<>(merge));
            live.add(entry(rows));
            rowsRewritten += rows;
        }
    }

    private long smallFiles() {
        return live.stream().filter(file -> !tiers.isFull(file)).count();
    }

    private FileEntry entry(long rows) {
        return FileEntry.newBuilder()
                .setDataSequenceNumber(++sequenceNumber)
                .setRecordCount(rows)
                .setSizeBytes(FOOTER_BYTES + rows * BYTES_PER_ROW)
                .build();
    }
}
