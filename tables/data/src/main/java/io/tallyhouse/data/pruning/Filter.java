package io.tallyhouse.data.pruning;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;

/**
 * An Iceberg expression on one schema. A null satisfies no comparison, the two zeros are equal, NaN is neither above nor
 * below anything, and UUIDs and strings sort by their bytes. Pruning also keeps what engines that disagree would match.
 */
public final class Filter {
    private final Expression bound;
    private final Set<Integer> fieldIds = new HashSet<>();

    private Filter(Expression bound) {
        this.bound = bound;
        fold(test -> fieldIds.add(test.fieldId()), Boolean::logicalAnd, Boolean::logicalOr, true, false);
    }

    /** An expression that does not fit the schema is {@code INVALID}. */
    public static Filter of(Schema schema, Expression expression) {
        return checked(() -> new Filter(PredicateBinding.bind(schema.asStruct(), Expressions.rewriteNot(expression))));
    }

    public static Filter parse(Schema schema, String json) {
        return of(schema, checked(() -> ExpressionParser.fromJson(json)));
    }

    public String toJson() {
        return ExpressionParser.toJson(bound);
    }

    public Set<Integer> fieldIds() {
        return Set.copyOf(fieldIds);
    }

    /** How many comparisons a file or row may take. A list of values counts as one. */
    public int terms() {
        return fold(_ -> 1, Integer::sum, Integer::sum, 0, 0);
    }

    /** Exact, for rows of the schema in Iceberg's internal types. */
    public Predicate<StructLike> rows() {
        return predicate(test -> test::matches);
    }

    /** Whether a data file may hold a matching row, by its statistics. */
    public Predicate<FileEntry> files() {
        Predicate<FileEntry> byColumns = predicate(test -> file -> {
            for (ColumnMetrics column : file.getColumnsList()) {
                if (column.getFieldId() == test.fieldId()) {
                    ColumnMetrics trusted = TrustedMetrics.of(file, column, test.columnType());
                    return test.mayMatch(KnownValues.of(trusted, test.columnType()));
                }
            }
            return true;
        });
        return file -> file.getRecordCount() > 0 && byColumns.test(file);
    }

    /**
     * Whether a row group may hold a matching row.
     *
     * @param stored the file's columns, with the table's field ids
     */
    public Predicate<BlockMetaData> rowGroups(MessageType stored) {
        RowGroupMetrics metrics = new RowGroupMetrics(stored);
        return predicate(test -> group -> test.mayMatch(metrics.values(group, test.fieldId(), test.columnType())));
    }

    public PartitionFilter partitions(PartitionSpec spec) {
        return new PartitionFilter(this, spec, false);
    }

    /** Also allows for what only release 0.1.0 misfiled, unless the table is known to be younger. */
    public PartitionFilter partitions(TableLayout table, int specId) {
        return new PartitionFilter(this, table.spec(specId), Definitions.edition(table.definition()) > 0);
    }

    <T> Predicate<T> predicate(Function<Comparison, Predicate<T>> each) {
        return fold(each, Predicate::and, Predicate::or, _ -> true, _ -> false);
    }

    <T> T fold(Function<Comparison, T> each, BinaryOperator<T> and, BinaryOperator<T> or, T always, T never) {
        return new Fold<>(each, and, or, always, never).over(bound);
    }

    private record Fold<T>(
            Function<Comparison, T> each, BinaryOperator<T> and, BinaryOperator<T> or, T always, T never) {
        T over(Expression part) {
            return switch (part) {
                case And both -> and.apply(over(both.left()), over(both.right()));
                case Or either -> or.apply(over(either.left()), over(either.right()));
                case BoundPredicate<?> test -> each.apply(new Comparison(test));
                default -> part.op() == Expression.Operation.FALSE ? never : always;
            };
        }
    }

    private static <T> T checked(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (RuntimeException problem) {
            // Iceberg reports bad expressions with half a dozen exception types.
            throw Failure.INVALID.because("the filter is not valid: " + problem.getMessage(), problem);
        }
    }
}
