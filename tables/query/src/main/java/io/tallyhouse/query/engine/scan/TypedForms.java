package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.CutCollations;
import io.tallyhouse.query.engine.syntax.SyntaxTree;
import io.tallyhouse.query.engine.syntax.TextCasts;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Mends or refuses the forms that DuckDB answers wrongly only for some types or scopes. A syntax tree can only raise the
 * suspicion. The plan settles it, as it is before the optimizer folds its constants.
 */
final class TypedForms {
    private static final int MAX_COMPARED = 16;
    private static final String EXTREMES = "(arg_?)?(min|max)(_by)?";
    private static final String DATE_PARTS =
            "(iso)?year|quarter|month(name)?|week(day|ofyear)?|yearweek|day(name|of.*)?|isodow"
                    + "|last_day|decade|century|millennium|hour|minute";

    /** DuckDB makes a JSON pointer of a key that has a quote, and does not escape it. */
    private static final Pattern UNESCAPED_KEY = Pattern.compile("(?s)(?![$/])(?=.*\").*[/~].*");

    private final Sandbox sandbox;

    /** The JSON paths that DuckDB would make of this statement's keys, and that mean something else. */
    private final Set<String> wrongPaths = new HashSet<>();

    private final Set<String> cutParts = new HashSet<>();
    private boolean quantifiesAnOrder;
    private boolean hasHugeIntegers;

    private boolean unnestsAValue;
    private boolean isSuspect;
    private boolean cutsTexts;
    private boolean matchesKeys;
    private boolean filters;
    private boolean comparesByValue;
    private int asofJoins;

    TypedForms(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void notice(JsonNode tree) {
        asofJoins += asofJoinsIn(tree, tree.findValuesAsText("table_name"));
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (!node.has("type")) {
                continue;
            }
            quantifiesAnOrder |= node.path("comparison_type").asText().contains("THAN");
            if (SyntaxTree.function(node).matches("struct_pack|row|list_value") && mentionsAnInterval(node)) {
                // It takes a nested month for 30 days.
                sandbox.leaveOut("common_aggregate");
            }
            if (node.path("type").asText().equals("ARRAY_EXTRACT")
                    && node.at("/children/1/literal/kind").asText().equals("STRING")) {
                String key = node.at("/children/1/literal/text").asText();
                if (key.matches("\\d+") || key.contains("\"")) {
                    wrongPaths.add((key.contains("\"") ? "$.\"%s\"" : "$[%s]")
                            .formatted(key.replaceFirst("^0+(?=\\d+$)", "")));
                }
            }
            unnestsAValue |= SyntaxTree.function(node).equals("unnest")
                    && node.has("query_location")
                    && !node.at("/arguments/0/expression").has("column_names")
                    && !SyntaxTree.function(node.at("/arguments/0/expression")).matches("list|array_agg");
            isSuspect |= isSuspect(node);
            cutsTexts |= CutCollations.cuts(node);
            matchesKeys |= node.has("group_expressions")
                    || node.has("partitions")
                    || node.path("aggregate_handling").asText().equals("FORCE_AGGREGATES");
            filters |=
                    Stream.of("where_clause", "having", "qualify", "condition").anyMatch(node::has);
            // Even a statement with no table then needs a plan.
            isSuspect |= node.path("setop_type").asText().matches("EXCEPT|INTERSECT");
            hasHugeIntegers |= node.at("/type_expr/type_name").asText().matches("(?i)bignum|varint|uhugeint|uint128");

            if (SyntaxTree.function(node).matches("least|greatest")) {
                isSuspect = true;
                // Intervals that are compared are folded before there is any plan.
                if (node.findValue("column_names") == null && mentionsAnInterval(node)) {
                    compareByValue();
                }
            }
        }
    }

    /** Whether even a statement with no table needs the plan that {@link EqualKeys} reads. */
    boolean mayFilterKeys() {
        return matchesKeys && filters;
    }

    boolean needsPlan() {
        return isSuspect
                || cutsTexts
                || hasHugeIntegers
                || quantifiesAnOrder
                || unnestsAValue
                || asofJoins > 0
                || !wrongPaths.isEmpty();
    }

    void avoid(JsonNode plan) {
        quantifiesAnOrder = quantifiesAnOrder
                && Iterables.any(
                        Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan),
                        TypedForms::ordersStructs);
        List<String> kinds = plan.findValuesAsText("type");
        // Such a join becomes a plain one, over a WITH query of its left side.
        refuseIf(
                Collections.frequency(kinds, "LOGICAL_ASOF_JOIN") < asofJoins
                        && plan.findValuesAsText("ctename").stream().anyMatch(name -> name.contains("delim")),
                "an ASOF JOIN whose right side reads its left; use JOIN LATERAL with ORDER BY and LIMIT 1");
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (node.has("return_type")) {
                checkCall(node);
            }
            if (cutsTexts) {
                CutCollations.refuseUnguarded(node);
            }
            JsonNode below = node.at("/children/0/children");
            refuseIf(
                    unnestsAValue
                            && node.path("type").asText().equals("LOGICAL_UNNEST")
                            && below.at("/0/bound_columns/0").asText().contains("delim")
                            && below.at("/1/type").asText().equals("LOGICAL_AGGREGATE_AND_GROUP_BY"),
                    "an unnest beside an aggregate in a correlated subquery; unnest outside the subquery");
        }
    }

    private static boolean ordersStructs(JsonNode test) {
        return test.path("type").asText(test.path("comparison").asText()).contains("THAN")
                && test.findValuesAsText("id").contains("STRUCT");
    }

    /** A WITH query that nothing reads is not in the plan. */
    private static int asofJoinsIn(JsonNode node, List<String> tables) {
        if (node.has("key") && tables.stream().noneMatch(node.path("key").asText()::equalsIgnoreCase)) {
            return 0;
        }
        int count = node.path("ref_type").asText().equals("ASOF") ? 1 : 0;
        for (JsonNode part : node) {
            count += asofJoinsIn(part, tables);
        }
        return count;
    }

    private static boolean isSuspect(JsonNode node) {
        String function = SyntaxTree.function(node);
        return function.matches("entropy|fill|make_timestamp_ns")
                || node.at("/type_expr/type_name").asText().equalsIgnoreCase("timestamp_ns")
                || (node.at("/type_expr/type_name").asText().equalsIgnoreCase("timestamp")
                        && node.path("type_expr").has("children"))
                || node.at("/literal/text").asText().contains(".%n")
                || (function.matches(EXTREMES) && node.path("arguments").size() > (function.matches("min|max") ? 1 : 2))
                || (node.path("try_cast").asBoolean()
                        && node.at("/type_expr/type_name").asText().equalsIgnoreCase("timestamp_s"))
                || Stream.of("/expr", "/arguments/1/expression")
                        .anyMatch(key -> UNESCAPED_KEY
                                .matcher(node.at(key + "/literal/text").asText())
                                .matches())
                || isRunning(node)
                || (node.has("literal")
                        && TextCasts.mayBeMisread(node.at("/literal/text").asText()));
    }

    private static boolean isRunning(JsonNode window) {
        return window.path("end").asText().equals("CURRENT_ROW_ROWS")
                && window.path("start").asText().equals("UNBOUNDED_PRECEDING")
                && window.path("orders").isEmpty()
                && window.path("partitions").isEmpty();
    }

    private void checkCall(JsonNode call) {
        String name = call.at("/qname/path/2").asText();
        JsonNode operands = call.path("children");
        List<String> result = typesIn(call);
        if (name.matches("least|greatest") && (result.contains("INTERVAL") || result.contains("TIME WITH TIME ZONE"))) {
            compareByValue();
        }
        refuseIf(
                name.equals("json_extract")
                        && wrongPaths.contains(operands.at("/1/value/value").asText()),
                "a subscript of JSON whose key is a number or has a quote; write json -> 'key', or json[0] for an array");
        refuseIf(
                name.matches("->>|json_extract(_string)?")
                        && UNESCAPED_KEY
                                .matcher(operands.at("/1/value/value").asText())
                                .matches(),
                "a JSON key that has a quote and also / or ~; write a pointer, which begins with / and has ~1 for / and ~0 for ~");
        refuseIf(
                isRunning(call)
                        && operands.valueStream()
                                .anyMatch(operand -> typesIn(operand).contains("ARRAY")),
                "a fixed-length array in a running window with no order; cast it to a list");
        refuseIf(
                call.path("type").asText().startsWith("COMPARE_")
                        && operands.valueStream()
                                .anyMatch(side ->
                                        side.at("/qname/path/2").asText().matches("[-+*]")
                                                && typesIn(side).contains("UHUGEINT")),
                "arithmetic of UHUGEINT that is compared; compare the column itself, or cast it to HUGEINT");
        refuseIf(
                name.equals("entropy") && typesIn(operands.path(0)).contains("INTERVAL"),
                "the entropy of intervals; use their epoch");
        int key = name.matches("min|max") ? 0 : 1;
        refuseIf(
                name.matches(EXTREMES)
                        && operands.size() == key + 2
                        && typesIn(operands.path(key)).contains("INTERVAL"),
                "the n least or greatest intervals; use arg_min or arg_max by their epoch");
        refuseIf(
                call.path("type").asText().equals("WINDOW_FILL")
                        && result.stream().anyMatch(type -> type.matches("U?(TINY|SMALL)INT")),
                "fill of small integers; cast them to BIGINT");
        refuseIf(
                call.path("type").asText().equals("WINDOW_AGGREGATE")
                        && name.equals("sum")
                        && result.contains("BIGNUM"),
                "a sum of BIGNUM over a window; cast the values to HUGEINT, or use a join");
        if (name.matches(DATE_PARTS) && typesIn(operands.at("/0/children/0")).contains("TIMESTAMP_NS")) {
            cutNanoseconds(name);
        }
        if (call.path("type").asText().equals("OPERATOR_CAST")) {
            checkCast(call, operands.path(0));
        }
    }

    private void checkCast(JsonNode cast, JsonNode value) {
        List<String> result = typesIn(cast);
        refuseIf(
                result.contains("BIGNUM") && typesIn(value).contains("FLOAT"),
                "a BIGNUM beside a FLOAT; cast the float to DOUBLE");
        List<String> fields = cast.path("return_type").findValuesAsText("first");
        List<String> former = value.path("return_type").findValuesAsText("first");
        // DuckDB finds the subquery's extreme before it casts.
        refuseIf(
                quantifiesAnOrder
                        && !fields.equals(former)
                        && Set.copyOf(fields).equals(Set.copyOf(former)),
                "< or > with ANY or ALL over structs whose fields are in another order; use EXISTS");
        String constant = value.at("/value/value").asText();
        if (result.contains("DECIMAL")) {
            TextCasts.EXPONENT.refuse(constant);
        }
        TextCasts.ofTimes(result).forEach(check -> check.refuse(constant));
        refuseIf(
                result.contains("TIMESTAMP_S") && typesIn(value).contains("TIMESTAMP_NS"),
                "a cast from TIMESTAMP_NS to TIMESTAMP_S; cast to TIMESTAMP first");
    }

    /** DuckDB would first round to the nearest microsecond, which can be in the next year. */
    private void cutNanoseconds(String part) {
        if (cutParts.add(part)) {
            sandbox.post("""
                    CREATE MACRO "%1$s"(value) AS system.main."%1$s"(CASE WHEN typeof(value) = 'TIMESTAMP_NS'
                        THEN cast_to_type(left(value::VARCHAR, 26), value) ELSE value END)""".formatted(part));
        }
    }

    private static List<String> typesIn(JsonNode expression) {
        return (expression.has("return_type") ? expression.path("return_type") : expression.at("/value/type"))
                .findValuesAsText("id");
    }

    private static boolean mentionsAnInterval(JsonNode call) {
        return call.findValuesAsText("type_name").stream()
                        .anyMatch(name -> name.matches("(?i)interval|timetz|time with.*"))
                || call.findValuesAsText("function_name").stream().anyMatch(name -> name.matches("(?i)to_.*s|age"));
    }

    /** These two compare intervals field by field, so that 36 hours are less than a day. */
    private void compareByValue() {
        if (!comparesByValue) {
            comparesByValue = true;
            sandbox.post(overList("least", "list_min"));
            sandbox.post(overList("greatest", "list_max"));
        }
    }

    private static String overList(String name, String function) {
        return IntStream.rangeClosed(1, MAX_COMPARED)
                .mapToObj(count ->
                        IntStream.range(0, count).mapToObj(index -> "v" + index).collect(Collectors.joining(", ")))
                .map(values -> "(%1$s) AS %2$s([%1$s])".formatted(values, function))
                .collect(Collectors.joining(", ", "CREATE MACRO " + name, ""));
    }
}
