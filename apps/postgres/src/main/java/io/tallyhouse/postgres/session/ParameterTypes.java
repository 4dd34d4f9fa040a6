package io.tallyhouse.postgres.session;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.postgres.types.ParameterValues;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgScalar;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.query.engine.statement.DescribeParameters;
import io.tallyhouse.query.engine.syntax.ParameterMarks;
import io.tallyhouse.query.engine.syntax.Placeholders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the types of parameters that have none, from the bound statement. Drivers such as pgx and asyncpg ask for the types first, and
 * cut each value to its type, so a parameter whose type is not certain stays text. See journal/design/types-of-parameters.md.
 */
final class ParameterTypes {
    /** The statement's own run reports these. */
    private static final Set<Failure> OF_THE_STATEMENT = Set.of(
            Failure.INVALID,
            Failure.UNSUPPORTED,
            Failure.TOO_LARGE,
            Failure.FORBIDDEN,
            Failure.NO_SUCH_TABLE,
            Failure.NO_SUCH_NAMESPACE);

    private final WorkerStatements workers;
    private final Placeholders places;
    private final Map<Integer, PgType> byPlace = new HashMap<>();

    private ParameterTypes(String sql, WorkerStatements workers) {
        this.workers = workers;
        this.places = Placeholders.in(sql);
    }

    /**
     * A parameter has the type of its first place, unless another place has another.
     *
     * @param stated for each parameter
     * @param isOpen whether the parameter with this index needs a type
     */
    static Map<Integer, PgScalar> of(String sql, List<PgType> stated, IntPredicate isOpen, WorkerStatements workers) {
        ParameterTypes types = new ParameterTypes(sql, workers);
        List<Integer> indexes = types.places.indexes();
        List<Object> marks = new ArrayList<>();
        for (int index : indexes) {
            marks.add(
                    isOpen.test(index) || ParameterValues.isUntyped(stated.get(index))
                            ? ParameterMarks.of(marks.size())
                            : ParameterValues.nullOf(stated.get(index)));
        }
        unlessRefused(() -> types.describe(marks));
        Map<Integer, PgType> first = new HashMap<>();
        for (int place = 0; place < indexes.size(); place++) {
            PgType found = types.byPlace.get(place);
            first.merge(
                    indexes.get(place),
                    found == null ? PgType.TEXT : found,
                    (before, _) -> found == null || found.equals(before) ? before : PgType.TEXT);
        }
        first.entrySet().removeIf(each -> !isOpen.test(each.getKey()) || !isScalar(each.getValue()));
        return Maps.transformValues(first, PgType::scalar);
    }

    private static boolean isScalar(PgType type) {
        return !type.isArray() && type.scalar() != PgScalar.JSON && type.scalar() != PgScalar.TEXT;
    }

    private void describe(List<Object> marks) {
        ParameterUses uses = new ParameterUses(places.numberedByPlace());
        if (!uses.stored().isEmpty()) {
            List<PgColumn> columns = workers.describe("SELECT * FROM " + uses.table(), List.of());
            Map<String, PgColumn> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            columns.forEach(column -> byName.put(column.name(), column));
            for (ParameterUses.Stored value : uses.stored()) {
                PgColumn column = value.column().isPresent()
                        ? byName.get(value.column().get())
                        : Iterables.get(columns, value.position(), null);
                byPlace.put(value.place(), column == null ? PgType.TEXT : column.type());
            }
        }
        uses.query().ifPresent(query -> {
            List<Integer> indexes = places.indexes();
            if (!describe(query, marks) && Set.copyOf(indexes).size() < indexes.size()) {
                // An expression that GROUP BY repeats must have the same mark in both places.
                Map<Integer, Object> firstMarks = new HashMap<>();
                List<Object> shared = IntStream.range(0, marks.size())
                        .mapToObj(place -> firstMarks.computeIfAbsent(indexes.get(place), _ -> marks.get(place)))
                        .toList();
                var _ = describe(query, shared);
            }
        });
    }

    /** False if no mark has a type, as when the query does not bind. */
    private boolean describe(String query, List<Object> marks) {
        List<Object> used = marks.subList(0, Placeholders.in(query).count());
        boolean hasTypes = false;
        for (PgColumn column : workers.describe(DescribeParameters.VERB + " " + query, List.of(), used)) {
            for (String place : Splitter.on(' ').omitEmptyStrings().split(column.name())) {
                byPlace.putIfAbsent(Integer.valueOf(place), column.type());
                hasTypes = true;
            }
        }
        return hasTypes;
    }

    private static void unlessRefused(Runnable step) {
        try {
            step.run();
        } catch (RequestException refused) {
            if (!OF_THE_STATEMENT.contains(refused.failure())) {
                throw refused;
            }
        }
    }
}
