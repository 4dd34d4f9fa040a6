package io.tallyhouse.bench.load;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;

/** Compares one table with the answers that its commits got. */
record TableCheck(Table table, Plan plan, Ledger ledger, List<Integer> commits, long keptFromMicros) {
    private static final Pattern POSTED = Pattern.compile("/data/([0-9a-f-]{36}|posted-[0-9a-f-]{38})\\.parquet$");

    List<String> problems() {
        List<String> problems;
        try {
            problems = compare();
        } catch (RuntimeException unread) {
            problems = List.of("it could not be read: " + unread);
        }
        return problems.stream()
                .map(problem -> table.name() + " (" + table.uuid() + "): " + problem)
                .toList();
    }

    private List<String> compare() {
        List<String> problems = new ArrayList<>();
        if (commits.stream().anyMatch(ledger::isUnknown)) {
            problems.add("a commit's outcome is still unknown after resending it");
        }
        List<Integer> acknowledged =
                commits.stream().filter(commit -> ledger.snapshotId(commit) > 0).toList();
        long[] snapshotIds = acknowledged.stream()
                .mapToLong(ledger::snapshotId)
                .distinct()
                .sorted()
                .toArray();
        if (snapshotIds.length < acknowledged.size()) {
            problems.add("two commits were given one snapshot id");
        }
        FileListing listing = table.files(kept());
        if (snapshotIds.length > 0 && listing.snapshotId() < snapshotIds[snapshotIds.length - 1]) {
            problems.add("the head is older than an acknowledged snapshot");
        }
        long[] found = foundIds(listing.dataFiles()).sorted().toArray();
        // A commit that nobody can ask about any more must be there whole, or not at all.
        Stream<Integer> landedUnheard = commits.stream()
                .filter(ledger::isForgotten)
                .filter(commit -> keptIds(plan.commit(commit)).anyMatch(id -> Arrays.binarySearch(found, id) >= 0));
        long[] expected = Stream.concat(acknowledged.stream(), landedUnheard)
                .map(plan::commit)
                .flatMapToLong(this::keptIds)
                .sorted()
                .toArray();
        int at = Arrays.mismatch(expected, found);
        if (at >= 0) {
            boolean missing = at == found.length || (at < expected.length && expected[at] < found[at]);
            problems.add(
                    missing
                            ? "the acknowledged row " + expected[at] + " is missing"
                            : "the row " + found[at] + " is there twice, or was never acknowledged");
        }
        return problems;
    }

    private Expression kept() {
        return keptFromMicros == 0
                ? Expressions.alwaysTrue()
                : Expressions.greaterThanOrEqual(EventFile.TIME_COLUMN, keptFromMicros);
    }

    private LongStream keptIds(Plan.Entry commit) {
        return IntStream.range(0, commit.files())
                .mapToObj(ordinal -> plan.file(commit, ordinal))
                .filter(file -> file.timeMicros() >= keptFromMicros)
                .flatMapToLong(file -> EventFile.ids(file.serial(), file.rows()));
    }

    /** A file of ours tells its rows by its entry. One that compaction wrote is read, which needs a pin. */
    private LongStream foundIds(List<DataFile> files) {
        if (files.stream().allMatch(file -> serialOf(file).isPresent())) {
            return idsIn(files, table.storage());
        }
        try (Pin pin = table.pin()) {
            return idsIn(pin.files(kept()).dataFiles(), pin.storage());
        }
    }

    private LongStream idsIn(List<DataFile> files, Storage storage) {
        LongStream.Builder ids = LongStream.builder();
        for (DataFile file : files) {
            serialOf(file)
                    .ifPresentOrElse(
                            serial -> EventFile.ids(serial, file.recordCount()).forEach(ids),
                            () -> readIds(storage.open(file.location(), file.fileSizeInBytes()), ids));
        }
        return ids.build();
    }

    /** The server names a posted file, and takes the bounds of its ids from its footer. */
    private static Optional<Integer> serialOf(DataFile file) {
        return POSTED.matcher(file.location()).find()
                ? EventFile.serialByBounds(file)
                : EventFile.serialOf(file.location());
    }

    private void readIds(InputFile file, LongStream.Builder ids) {
        try (CloseableIterable<Record> rows = FormatModelRegistry.<Record, Object>readBuilder(
                        FileFormat.PARQUET, Record.class, file)
                .project(table.schema().select(EventFile.ID_COLUMN))
                .build()) {
            rows.forEach(row -> ids.add(row.get(0, Long.class)));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
