package io.tallyhouse.iceberg.plan;

import com.google.common.collect.Lists;
import io.tallyhouse.data.pruning.Filter;
import java.util.function.Function;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.NamedReference;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.Types.NestedField;

/** Adapts a client's filter to the catalog, which knows columns by their present names and exact case. */
final class ScanFilters {
    private ScanFilters() {}

    /** Refuses a filter that does not fit the schema that the scan reads in. */
    static void check(Expression filter, Function<String, NestedField> columns, Schema read) {
        Filter.of(read, forPruning(filter, columns, read));
    }

    /** Keeps every file that the filter could match. */
    static Expression forPruning(Expression filter, Function<String, NestedField> columns, Schema current) {
        return rename(Expressions.rewriteNot(filter), columns, current);
    }

    private static Expression rename(Expression filter, Function<String, NestedField> columns, Schema current) {
        return switch (filter) {
            case And and ->
                Expressions.and(rename(and.left(), columns, current), rename(and.right(), columns, current));
            case Or or -> Expressions.or(rename(or.left(), columns, current), rename(or.right(), columns, current));
            case UnboundPredicate<?> predicate ->
                rename(predicate, columns.apply(predicate.ref().name()), current);
            default -> filter;
        };
    }

    private static <T> Expression rename(UnboundPredicate<T> predicate, NestedField column, Schema current) {
        String name = current.findColumnName(column.fieldId());
        if (name == null || !current.findType(column.fieldId()).equals(column.type())) {
            return Expressions.alwaysTrue();
        }
        if (name.equals(predicate.ref().name())) {
            return predicate;
        }
        if (!(predicate.term() instanceof NamedReference)) {
            return Expressions.alwaysTrue();
        }
        return predicate.literals() == null
                ? Expressions.predicate(predicate.op(), name)
                : Expressions.predicate(
                        predicate.op(), name, Lists.transform(predicate.literals(), literal -> literal.value()));
    }
}
