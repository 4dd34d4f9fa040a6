package io.tallyhouse.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/** What a Parquet file's writer says only in the footer's notes. A table keeps no notes, so no value may depend on one. */
public record WriterNotes(Function<String, List<String>> byKey) {

    private static final String SPARK = "org.apache.spark.";
    private static final String SPARK_SCHEMA = SPARK + "sql.parquet.row.metadata";

    public static WriterNotes of(Map<String, String> notes) {
        return new WriterNotes(key -> Stream.ofNullable(notes.get(key)).toList());
    }

    /**
     * Refuses a file whose stored values alone would lack a column, or a column's unit.
     *
     * @param isStored whether the file has a column of this name
     * @param isWanted false for the columns that the user leaves out
     */
    public void requireDispensable(Predicate<String> isStored, Predicate<String> isWanted) {
        refuseAny(
                rangeIndexes().filter(isStored.negate()).filter(isWanted),
                "pandas saved the index '%s' as a range, and not as a column; call reset_index() before to_parquet,"
                        + " or pass index=False to leave it out");
        refuseAny(
                Stream.concat(sparkIntervals(), arrowOrPandasUnits())
                        .filter(isStored)
                        .filter(isWanted),
                "column '%s' holds durations, periods or 128-bit integers, for which a table has no type;"
                        + " convert it first, for example to seconds, a date or a decimal");
    }

    /** Spark counts early dates and times by the Julian calendar before its release 3, or on request. Hive can too. */
    public boolean hasOldCalendar() {
        // Up to 2.4.5, it notes its schema but not its version.
        boolean isByEarlySpark = byKey.apply(SPARK + "version").isEmpty()
                && !byKey.apply(SPARK_SCHEMA).isEmpty();
        boolean isByHive = byKey.apply("writer.date.proleptic").contains("false");
        return isByHive
                || isByEarlySpark
                || !byKey.apply(SPARK + "legacyDateTime").isEmpty()
                || isBySpark("[0-2]\\..*");
    }

    /** Spark's default form of timestamps has its own setting, and kept the old calendar for one more release. */
    public boolean hasOldTimestamps() {
        return hasOldCalendar() || !byKey.apply(SPARK + "legacyINT96").isEmpty() || isBySpark("3\\.0\\..*");
    }

    private boolean isBySpark(String versions) {
        return texts(SPARK + "version").anyMatch(version -> version.matches(versions));
    }

    private Stream<String> rangeIndexes() {
        return listed("pandas", "index_columns")
                .filter(index -> index.path("kind").asText().equals("range") && index.hasNonNull("name"))
                .map(index -> index.path("name").asText());
    }

    private Stream<String> sparkIntervals() {
        return listed(SPARK_SCHEMA, "fields")
                .filter(WriterNotes::hasInterval)
                .map(field -> field.path("name").asText());
    }

    private static boolean hasInterval(JsonNode type) {
        return type.isObject()
                ? Stream.concat(
                                Stream.of("type", "elementType", "keyType", "valueType")
                                        .map(type::path),
                                type.path("fields").valueStream())
                        .anyMatch(WriterNotes::hasInterval)
                : type.asText().startsWith("interval");
    }

    /** Arrow leaves the note of pandas as it was when a column is cast, so that counts only where Arrow wrote none. */
    private Stream<String> arrowOrPandasUnits() {
        return byKey.apply(ArrowHints.KEY).isEmpty()
                ? listed("pandas", "columns")
                        .filter(column -> column.path("numpy_type").asText().matches("(timedelta64|period).*"))
                        .map(column -> column.path("name").asText())
                : texts(ArrowHints.KEY).flatMap(note -> ArrowHints.columnsWithUnits(note).stream());
    }

    private Stream<JsonNode> listed(String key, String array) {
        return texts(key).flatMap(note -> json(note).path(array).valueStream());
    }

    private Stream<String> texts(String key) {
        return byKey.apply(key).stream().filter(Objects::nonNull);
    }

    /** A broken note means nothing to its writer either. */
    private static JsonNode json(String note) {
        try {
            return JsonUtil.mapper().readTree(note);
        } catch (JsonProcessingException broken) {
            return MissingNode.getInstance();
        }
    }

    private static void refuseAny(Stream<String> columns, String problem) {
        columns.findFirst().ifPresent(column -> {
            throw Failure.INVALID.because(problem.replace("%s", column));
        });
    }
}
