package io.tallyhouse.cli.transfer;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.HashCode;
import com.google.common.io.BaseEncoding;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** How a snapshot's summary names the files of its import, for imports that lack this machine's logs. */
final class ImportedFiles {
    private static final String KEY = "imported-files";
    private static final String ATTEMPT = "import-key";
    private static final int MARK_BYTES = 6;
    private static final int MARK_CHARS = 8;
    /** A summary can have 64 KiB. */
    private static final int MAX_MARKS = 8_000;

    /** These keep a filter within the length of a URL. */
    private static final int MAX_BOUNDED_COLUMNS = 32;

    private static final int MAX_BOUND_BYTES = 64;

    private final Set<String> marks = new TreeSet<>();

    private final Table table;

    ImportedFiles(ImportSource source, Table table) {
        this.table = table;
        source.pieces().stream()
                .gather(Gatherers.mapConcurrent(SourceFiles.LOOKUPS_AT_ONCE, ImportSource.Piece::fingerprint))
                .forEach(piece -> marks.add(BaseEncoding.base64Url()
                        .encode(HashCode.fromString(piece).asBytes(), 0, MARK_BYTES)));
    }

    String text() {
        return marks.stream().limit(MAX_MARKS).collect(Collectors.joining());
    }

    /** Empty for an attempt of release 0.4.0, which must be resent as it was. */
    static Map<String, String> summaryOf(ImportLog.Attempt attempt) {
        String named = attempt.marks();
        return named == null
                ? Map.of()
                : ImmutableMap.of(KEY, named, ATTEMPT, attempt.key().toString());
    }

    /** The snapshot that the attempt made, unless the table has since been emptied or restored to before it. */
    Optional<Long> snapshotOf(ImportLog.Attempt attempt) {
        return table.imports()
                .filter(snapshot ->
                        attempt.key().toString().equals(snapshot.summary().get(ATTEMPT)))
                .map(Snapshot::snapshotId)
                .findFirst();
    }

    /** Before the upload it refuses only what is sure, since a job may have deleted the rows in order to load them again. */
    void requireNewOrEdited() {
        lastImport().filter(id -> !table.isEditedSince(id)).ifPresent(ImportedFiles::refuse);
    }

    void requireNewOrDeleted(List<DataFile> uploaded) {
        lastImport()
                .filter(id -> !table.isEditedSince(id) || uploaded.stream().anyMatch(this::mayHaveRowsOf))
                .ifPresent(ImportedFiles::refuse);
    }

    private Optional<Long> lastImport() {
        return table.imports()
                .filter(snapshot -> Splitter.fixedLength(MARK_CHARS)
                        .splitToStream(snapshot.summary().getOrDefault(KEY, ""))
                        .anyMatch(marks::contains))
                .map(Snapshot::snapshotId)
                .findFirst();
    }

    private boolean mayHaveRowsOf(DataFile file) {
        Expression within = table.schema().columns().stream()
                .flatMap(column -> range(file, column))
                .limit(MAX_BOUNDED_COLUMNS)
                .reduce(Expressions.alwaysTrue(), Expressions::and);
        return table.files(within).stream()
                .anyMatch(listed -> listed.file() instanceof DataFile live && maySharePartition(file, live));
    }

    private boolean maySharePartition(DataFile one, DataFile other) {
        return one.specId() != other.specId()
                || Comparators.forType(table.spec(one.specId()).partitionType())
                                .compare(one.partition(), other.partition())
                        == 0;
    }

    /** What is true of this column in all the file's rows. Bounds say nothing of nulls or NaN. */
    private static Stream<Expression> range(DataFile file, Types.NestedField column) {
        Optional<Object> lower = bound(file.lowerBounds(), column);
        Optional<Object> upper = bound(file.upperBounds(), column);
        if (lower.isEmpty()
                || upper.isEmpty()
                || statistic(file.nullValueCounts(), column).orElse(1L) != 0) {
            return Stream.of();
        }
        return switch (column.type().typeId()) {
            case INTEGER, LONG, DECIMAL, DATE, TIMESTAMP, STRING ->
                Stream.of(Expressions.and(
                        Expressions.greaterThanOrEqual(column.name(), lower.get()),
                        Expressions.lessThanOrEqual(column.name(), upper.get())));
            default -> Stream.of();
        };
    }

    private static Optional<Object> bound(@Nullable Map<Integer, ByteBuffer> bounds, Types.NestedField column) {
        return statistic(bounds, column)
                .filter(bytes -> bytes.remaining() <= MAX_BOUND_BYTES)
                .map(bytes -> Conversions.fromByteBuffer(column.type(), bytes));
    }

    private static <T> Optional<T> statistic(@Nullable Map<Integer, T> byColumn, Types.NestedField column) {
        return Optional.ofNullable(byColumn).map(all -> all.get(column.fieldId()));
    }

    private static void refuse(long snapshotId) {
        throw Failure.INVALID.because(
                "some of the files were already imported, in snapshot %d, and the table may still have their rows; to add all the files a second time, give --again"
                        .formatted(snapshotId));
    }
}
