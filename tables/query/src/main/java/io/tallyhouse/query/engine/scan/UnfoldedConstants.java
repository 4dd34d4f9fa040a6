package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.FaultyForms;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * DuckDB reads beyond a buffer if a call takes both a dictionary's column and a {@code coalesce} or {@code try} of constants.
 * It folds those that are written so, but makes new ones when it pushes a filter down to where a column is a constant. See
 * journal/bugs/filter-over-an-added-column-was-answered-at-random.md.
 */
final class UnfoldedConstants {
    private static final Set<String> FALLBACKS = Set.of("OPERATOR_COALESCE", "OPERATOR_TRY");
    private static final Set<String> COLUMNS = Set.of("BOUND_REF", "BOUND_COLUMN_REF");

    /**
     * What a part of a plan has in it.
     *
     * @param isExposed whether it has a call that would be faulty if some columns were constants
     */
    private record Part(boolean varies, boolean hasFallback, boolean isExposed, boolean isFaulty) {
        static final Part NOTHING = new Part(false, false, false, false);

        Part with(Part other) {
            return new Part(
                    varies || other.varies,
                    hasFallback || other.hasFallback,
                    isExposed || other.isExposed,
                    isFaulty || other.isFaulty);
        }
    }

    private final Sandbox sandbox;
    private boolean writesAFallback;

    UnfoldedConstants(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void notice(JsonNode tree) {
        writesAFallback |= tree.findValuesAsText("type").stream().anyMatch(FALLBACKS::contains);
    }

    /** @param replan gives the plan with the passes that are left by now */
    void avoid(JsonNode plan, Supplier<Optional<JsonNode>> replan) {
        if (sandbox.leavesOut("expression_rewriter")) {
            // Nothing is folded then.
            refuseIf(
                    replan.get().map(actual -> read(actual).isFaulty()).orElse(writesAFallback),
                    "a coalesce or try of constants in a statement that shows a zero's sign; write its value instead");
        } else if (read(plan).isFaulty()) {
            sandbox.leaveOut("filter_pushdown");
        }
    }

    void avoidWithNoPlan() {
        if (writesAFallback) {
            sandbox.leaveOut("filter_pushdown");
        }
    }

    /** Whether a filter would become faulty over files that lack one of its columns, which no plan of stand-ins shows. */
    static boolean mayArise(JsonNode operator) {
        return (operator.path("type").asText().equals("LOGICAL_FILTER")
                        && read(operator.path("expressions")).isExposed())
                || operator.valueStream().anyMatch(UnfoldedConstants::mayArise);
    }

    private static Part read(JsonNode node) {
        if (!node.isContainerNode() || node.has("lambda_expr")) {
            // What a lambda captures is among the operands of its call, and reaches it as no dictionary.
            return Part.NOTHING;
        }
        String type = node.path("type").asText();
        Part whole = new Part(
                COLUMNS.contains(type)
                        || FaultyForms.DRAWS.contains(node.at("/qname/path/2").asText()),
                FALLBACKS.contains(type),
                false,
                false);
        if (!node.path("expression_class").asText().equals("BOUND_FUNCTION")) {
            for (JsonNode inner : node) {
                whole = whole.with(read(inner));
            }
            return whole;
        }
        List<Part> operands =
                node.path("children").valueStream().map(UnfoldedConstants::read).toList();
        long varying = operands.stream().filter(Part::varies).count();
        for (Part operand : operands) {
            boolean isExposed = operand.hasFallback() && varying > (operand.varies() ? 1 : 0);
            whole = whole.with(operand)
                    .with(new Part(false, false, isExposed, isExposed && !operand.varies() && varying == 1));
        }
        return whole;
    }
}
