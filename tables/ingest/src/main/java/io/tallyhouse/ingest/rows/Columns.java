package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** A table's columns as events name them, with any that a batch has added so far. It never changes. */
public final class Columns {
    /** Events add no column to a table that has this many. */
    static final int MAX_COLUMNS = 1000;

    static final int ABSENT = -1;

    private static final int AMBIGUOUS = -2;
    private static final int MAX_NAME_CHARS = 255;

    private final Schema schema;
    private final int lastColumnId;
    private final List<PartitionSpec> specs;
    private final Supplier<Map<String, Integer>> formerIds;
    /** SQL cannot tell these from a column of the same name in any case. */
    private final Supplier<Set<String>> foldedPaths;

    private final Map<String, Integer> positions = new HashMap<>();
    private final Map<String, Integer> foldedPositions = new HashMap<>();

    /** @param formerIds the id of each column that has been renamed or dropped, by the {@link #fold folded} name that it had */
    public Columns(
            Schema schema, int lastColumnId, List<PartitionSpec> specs, Supplier<Map<String, Integer>> formerIds) {
        this.schema = schema;
        this.lastColumnId = lastColumnId;
        this.specs = specs;
        this.formerIds = formerIds;
        this.foldedPaths = Suppliers.memoize(() -> TypeUtil.indexByName(schema.asStruct()).keySet().stream()
                .map(Ascii::toLowerCase)
                .collect(Collectors.toSet()));
        for (NestedField column : schema.columns()) {
            foldedPositions.merge(fold(column.name()), positions.size(), (_, _) -> AMBIGUOUS);
            positions.put(column.name(), positions.size());
        }
    }

    public static String fold(String name) {
        return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }

    public Schema schema() {
        return schema;
    }

    /** Finds a field's column by its name, in any letter case and with spaces for underscores, or by the name that it had before a rename. */
    int position(String name) {
        Integer position = positions.getOrDefault(name, foldedPositions.get(fold(name)));
        if (position != null) {
            checkArgument(position != AMBIGUOUS, "several columns have this name in other spellings");
            return position;
        }
        Integer id = formerIds.get().get(fold(name));
        NestedField renamed = id == null ? null : schema.asStruct().field(id);
        return renamed == null ? ABSENT : schema.columns().indexOf(renamed);
    }

    /** @param others how many columns the same post adds before this one */
    void checkNew(String name, int others) {
        checkArgument(
                formerIds.get().getOrDefault(fold(name), Integer.MAX_VALUE) > lastColumnId,
                "its column was dropped; add the column again, stop sending the field, or name it in the option ignore");
        checkArgument(
                schema.columns().size() + others < MAX_COLUMNS,
                "events add columns only up to %s; nest it in an object",
                MAX_COLUMNS);
        checkArgument(
                !name.isEmpty(),
                "it has no name; in CSV, the first line must name every column; if other lines come before that one, set skip-lines to their number");
        checkArgument(
                isPossibleName(name), "a column's name has 1 to %s bytes, and no control characters", MAX_NAME_CHARS);
        checkArgument(!MetadataColumns.isMetadataColumn(name), "Iceberg reserves this name");
        checkArgument(!foldedPaths.get().contains(Ascii.toLowerCase(name)), "a nested field has this name");
        checkArgument(
                specs.stream()
                        .flatMap(spec -> spec.fields().stream())
                        .noneMatch(field -> fold(field.name()).equals(fold(name))),
                "a partition field has this name");
    }

    static boolean isPossibleName(String name) {
        return !name.isEmpty()
                && Utf8.encodedLength(name) <= MAX_NAME_CHARS
                && CharMatcher.javaIsoControl().matchesNoneOf(name);
    }

    Columns with(Iterable<Guess> guesses, Optional<String> eventTime) {
        List<NestedField> all = new ArrayList<>(schema.columns());
        int id = lastColumnId;
        for (Guess guess : guesses) {
            all.add(guess.column(++id, eventTime.map(Columns::fold).equals(Optional.of(fold(guess.name)))));
        }
        return new Columns(new Schema(schema.schemaId(), all, schema.identifierFieldIds()), id, specs, formerIds);
    }
}
