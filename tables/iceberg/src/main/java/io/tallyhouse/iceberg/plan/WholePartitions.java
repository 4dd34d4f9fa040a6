package io.tallyhouse.iceberg.plan;

import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.ExpressionUtil;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Spark does not test rows against a condition that selects whole partitions, so a plan for Iceberg's Java library must hold
 * no partition that the library would rule out by one. The catalog's pruning keeps more, to allow for writers' mistakes.
 */
final class WholePartitions {
    private WholePartitions() {}

    /** Notes those conditions in the task. */
    static void select(ScanFilters filters, TableLayout layout, PlanTask.Builder task) {
        Schema schema = layout.schema();
        Set<Integer> sources = layout.defaultSpec().fields().stream()
                .filter(field -> !field.transform().isVoid())
                .map(PartitionField::sourceId)
                .collect(Collectors.toSet());
        filters.ambiguousName(sources, schema).ifPresent(name -> {
            throw Failure.UNSUPPORTED.because(
                    "the partition column " + name + " has changed since the snapshot, so a plan"
                            + " cannot filter by it: set scan-planning-mode=client");
        });
        List<PartitionSpec> specs = listedSpecs(layout);
        Expression selecting = conditions(filters.forPruning(schema))
                .filter(condition ->
                        sources.containsAll(Filter.of(schema, condition).fieldIds()))
                .filter(condition ->
                        specs.stream().allMatch(spec -> ExpressionUtil.selectsPartitions(condition, spec, true)))
                .reduce(Expressions.alwaysTrue(), Expressions::and);
        task.setWholePartitionsJson(ExpressionParser.toJson(selecting));
        Filter.of(schema, selecting)
                .fieldIds()
                .forEach(id -> task.putWholePartitionsColumns(schema.findColumnName(id), id));
    }

    /** Whether a file is in a partition that the task's conditions select. */
    static Predicate<DataFile> of(PlanTask task, TableLayout layout) {
        if (task.getWholePartitionsColumnsCount() == 0) {
            return _ -> true;
        }
        task.getWholePartitionsColumnsMap().forEach((name, id) -> {
            NestedField column = layout.schema().findField(name);
            if (column == null || column.fieldId() != id) {
                throw Failure.INVALID.because(
                        "the partition column " + name + " was renamed or dropped during the plan: scan again");
            }
        });
        Expression selecting = ExpressionParser.fromJson(ScanPlanner.bounded(task.getWholePartitionsJson()));
        Map<Integer, Evaluator> bySpec = new HashMap<>();
        for (PartitionSpec spec : listedSpecs(layout)) {
            bySpec.put(
                    spec.specId(),
                    new Evaluator(
                            spec.partitionType(), Projections.inclusive(spec).project(selecting)));
        }
        return file ->
                !bySpec.containsKey(file.specId()) || bySpec.get(file.specId()).eval(file.partition());
    }

    private static List<PartitionSpec> listedSpecs(TableLayout layout) {
        return layout.definition().getSpecIdsList().stream().map(layout::spec).toList();
    }

    private static Stream<Expression> conditions(Expression filter) {
        return filter instanceof And both
                ? Stream.concat(conditions(both.left()), conditions(both.right()))
                : Stream.of(filter);
    }
}
