package io.tallyhouse.postgres.session;

import com.google.common.base.Suppliers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgScalar;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.query.engine.syntax.ParameterColumns;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Gives a parameter that has no type that of the column beside it. Drivers such as pgx and asyncpg ask for the types first, and will not
 * send a number for a parameter of text.
 */
final class ParameterTypes {
    private static final int MOST_TABLES = 8;

    private final Supplier<Map<Integer, ParameterColumns.Partner>> partners;
    private final Supplier<List<List<PgColumn>>> tables;

    ParameterTypes(String sql, WorkerStatements workers) {
        Supplier<ParameterColumns> statement = Suppliers.memoize(() -> new ParameterColumns(sql));
        this.partners = Suppliers.memoize(() -> statement.get().partners());
        this.tables = Suppliers.memoize(() -> {
            List<String> names = statement.get().tables();
            return names.size() > MOST_TABLES
                    ? List.of()
                    : names.stream().map(name -> columns(name, workers)).toList();
        });
    }

    /** Empty if it is not certain. */
    Optional<PgScalar> of(int index) {
        List<PgType> types = switch (partners.get().get(index)) {
            case null -> List.of();
            case ParameterColumns.RowCount _ -> List.of(new PgType(PgScalar.INT8, false));
            case ParameterColumns.Positioned place ->
                tables.get().stream()
                        .limit(1)
                        .flatMap(List::stream)
                        .skip(place.index())
                        .limit(1)
                        .map(PgColumn::type)
                        .toList();
            case ParameterColumns.Named named ->
                tables.get().stream()
                        .flatMap(List::stream)
                        .filter(column -> column.name().equalsIgnoreCase(named.column()))
                        .map(PgColumn::type)
                        .distinct()
                        .toList();
        };
        return types.size() == 1 && !types.getFirst().isArray()
                ? Optional.of(types.getFirst().scalar()).filter(type -> type != PgScalar.JSON)
                : Optional.empty();
    }

    /** The statement's own run reports a name that means nothing. Describing a table of the system's catalog would list the tenant. */
    private static List<PgColumn> columns(String table, WorkerStatements workers) {
        try {
            return table.matches("(?i)pg_.*|information_schema.*")
                    ? List.of()
                    : workers.describe("SELECT * FROM " + table, List.of());
        } catch (RequestException refused) {
            if (refused.failure() == Failure.UNAVAILABLE || refused.failure() == Failure.UNKNOWN) {
                throw refused;
            }
            return List.of();
        }
    }
}
