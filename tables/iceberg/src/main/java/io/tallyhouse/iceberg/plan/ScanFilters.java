package io.tallyhouse.iceberg.plan;

import com.google.common.collect.Lists;
import io.tallyhouse.data.pruning.Filter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.expressions.NamedReference;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Adapts a client's filter to the catalog, which knows columns by their present names and exact case. A request does
 * not tell which schema its names are from: Spark sends the present ones and a snapshot's own alike. So a name prunes
 * only if it means the same in each schema that the whole filter fits.
 */
final class ScanFilters {
    private final Expression filter;
    private final boolean caseSensitive;
    private final List<Schema> fitting = new ArrayList<>();

    /** Refuses a filter that fits none of the schemas, with the reason for the first. */
    ScanFilters(Expression filter, boolean caseSensitive, List<Schema> candidates) {
        this.filter = Expressions.rewriteNot(filter);
        this.caseSensitive = caseSensitive;
        List<RuntimeException> misfits = new ArrayList<>();
        for (Schema schema : candidates) {
            try {
                Filter.of(schema, rename(this.filter, List.of(schema), schema));
                fitting.add(schema);
            } catch (RuntimeException misfit) {
                misfits.add(misfit);
            }
        }
        if (fitting.isEmpty()) {
            throw misfits.getFirst();
        }
    }

    /** Keeps every file that the filter could match. */
    Expression forPruning(Schema current) {
        return rename(filter, fitting, current);
    }

    /** A name in the filter that prunes nothing, though it may mean one of these columns. */
    Optional<String> ambiguousName(Set<Integer> fieldIds, Schema current) {
        return names(filter)
                .filter(name -> !Collections.disjoint(fieldIds(name), fieldIds))
                .filter(name -> !areOneColumn(meanings(name, fitting), current))
                .findFirst();
    }

    /** Of every column that the name could mean. */
    List<Integer> fieldIds(String name) {
        return meanings(name, fitting).stream()
                .map(NestedField::fieldId)
                .distinct()
                .toList();
    }

    private List<NestedField> meanings(String name, List<Schema> schemas) {
        List<NestedField> columns = schemas.stream()
                .map(schema -> caseSensitive ? schema.findField(name) : schema.caseInsensitiveFindField(name))
                .filter(Objects::nonNull)
                .toList();
        if (columns.isEmpty()) {
            throw new IllegalArgumentException("no column " + name);
        }
        return columns;
    }

    private static Stream<String> names(Expression part) {
        return switch (part) {
            case And and -> Stream.concat(names(and.left()), names(and.right()));
            case Or or -> Stream.concat(names(or.left()), names(or.right()));
            case UnboundPredicate<?> predicate -> Stream.of(predicate.ref().name());
            default -> Stream.empty();
        };
    }

    private static boolean areOneColumn(List<NestedField> meanings, Schema current) {
        NestedField now = current.findField(meanings.getFirst().fieldId());
        return now != null
                && meanings.stream()
                        .allMatch(column ->
                                column.fieldId() == now.fieldId() && keepsConstants(column.type(), now.type()));
    }

    /** Widening changes no constant but a float's: 0.1 is another number as a double. */
    private static boolean keepsConstants(Type then, Type now) {
        return then.equals(now)
                || (then.typeId() != Type.TypeID.FLOAT
                        && now.isPrimitiveType()
                        && TypeUtil.isPromotionAllowed(then, now.asPrimitiveType()));
    }

    private Expression rename(Expression part, List<Schema> schemas, Schema current) {
        return switch (part) {
            case And and ->
                Expressions.and(rename(and.left(), schemas, current), rename(and.right(), schemas, current));
            case Or or -> Expressions.or(rename(or.left(), schemas, current), rename(or.right(), schemas, current));
            case UnboundPredicate<?> predicate ->
                rename(predicate, meanings(predicate.ref().name(), schemas), current);
            default -> part;
        };
    }

    private static <T> Expression rename(UnboundPredicate<T> predicate, List<NestedField> meanings, Schema current) {
        int fieldId = meanings.getFirst().fieldId();
        String name = current.findColumnName(fieldId);
        if (!areOneColumn(meanings, current)) {
            return Expressions.alwaysTrue();
        }
        if (!(predicate.term() instanceof NamedReference)) {
            return name.equals(predicate.ref().name()) ? predicate : Expressions.alwaysTrue();
        }
        return predicate.literals() == null
                ? Expressions.predicate(predicate.op(), name)
                : Expressions.predicate(predicate.op(), name, Lists.transform(predicate.literals(), Literal::value));
    }
}
