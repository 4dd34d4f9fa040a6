package io.tallyhouse.catalog.table.state;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.jspecify.annotations.Nullable;

/** The files that may hold rows matching an expression, judged by partition and then by column bounds. */
final class RowFilter implements FileChoice {
    private record SpecFilter(PartitionSpec spec, Evaluator someRows, Evaluator allRows, LeadingRange range) {}

    private final TableLayout layout;
    private final Expression filter;
    private final InclusiveMetricsEvaluator bounds;
    private final Set<Integer> fieldIds;
    private final Map<Integer, SpecFilter> specs = new HashMap<>();

    RowFilter(TableLayout layout, String filterJson) {
        this.layout = layout;
        this.filter = checked(() -> Expressions.rewriteNot(ExpressionParser.fromJson(filterJson, layout.schema())));
        this.bounds = checked(() -> new InclusiveMetricsEvaluator(layout.schema(), filter, true));
        this.fieldIds = references(filter, layout.schema());
    }

    /** Whether each column that a filter names has the same name and type in both schemas. */
    static boolean meansTheSame(String filterJson, Schema then, Schema now) {
        return references(checked(() -> ExpressionParser.fromJson(filterJson, then)), then).stream()
                .allMatch(id -> then.findColumnName(id).equals(now.findColumnName(id))
                        && then.findType(id).equals(now.findType(id)));
    }

    private static Set<Integer> references(Expression filter, Schema schema) {
        return checked(() -> Binder.boundReferences(schema.asStruct(), List.of(filter), true));
    }

    private static <T> T checked(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (RuntimeException problem) {
            // Iceberg reports bad expressions with half a dozen exception types.
            throw Failure.INVALID.because("the filter is not valid: " + problem.getMessage(), problem);
        }
    }

    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        if (!EntryKeys.isPartitioned(partitionPrefix)) {
            return null;
        }
        int specId = EntryKeys.specId(partitionPrefix);
        SpecFilter spec = specs.computeIfAbsent(specId, this::project);
        ByteString values = EntryKeys.partitionValues(partitionPrefix);
        Key specPrefix = EntryKeys.spec(EntryKeys.group(partitionPrefix), specId);
        if (spec.range().startsAfter(values)) {
            return specPrefix.add(spec.range().from().toByteArray()).bytes();
        }
        if (spec.range().endsBefore(values)) {
            return specPrefix.end();
        }
        return spec.someRows().eval(Partitions.values(spec.spec(), values)) ? null : Key.after(partitionPrefix);
    }

    @Override
    public boolean wantsAll(byte[] partitionPrefix) {
        if (!EntryKeys.isPartitioned(partitionPrefix)) {
            return false;
        }
        SpecFilter spec = specs.computeIfAbsent(EntryKeys.specId(partitionPrefix), this::project);
        return spec.allRows().eval(Partitions.values(spec.spec(), EntryKeys.partitionValues(partitionPrefix)));
    }

    @Override
    public Set<Integer> fieldIds() {
        return fieldIds;
    }

    /** A delete file's bounds do not describe the rows that it deletes, so only its partition can rule it out. */
    @Override
    public boolean wants(FileEntry file) {
        if (file.getKind() != FileKind.DATA) {
            return true;
        }
        return bounds.eval(FileEntries.withOnlyMetrics(file));
    }

    private SpecFilter project(int specId) {
        PartitionSpec spec = layout.spec(specId);
        Expression projected = Projections.inclusive(spec, true).project(filter);
        return new SpecFilter(
                spec,
                new Evaluator(spec.partitionType(), projected, true),
                new Evaluator(
                        spec.partitionType(), Projections.strict(spec, true).project(filter), true),
                LeadingRange.of(
                        Binder.bind(spec.partitionType(), projected, true),
                        spec.fields().getFirst().fieldId()));
    }
}
