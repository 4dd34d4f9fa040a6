package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A place in a syntax tree where DuckDB gives several values one type, and so may change some of them. */
record Meeting(Form form, JsonNode node, List<Operand> operands) {
    enum Form {
        /** An operator, BETWEEN, IN, CASE with an operand, or a search of a list. */
        COMPARISON,
        NULLIF,
        /** IN, ANY or ALL over a query. Its operands are some values, and then as many columns. */
        SUBQUERY,
        /** LIKE, or a function that tests text. */
        PATTERN,
        /** An operand of any other function of text, or a text column's new value. */
        TEXT,
        /** The results of coalesce or CASE. */
        CHOICE,
        /** A call of least, greatest, min or max. */
        EXTREME,
        /** A key by which rows are sorted. */
        ORDER,
        /** Likewise, if it is one of the groups of GROUP BY ALL. Only an aggregate can read that in ORDER BY. */
        ORDER_OF_GROUPS,
        /** The list of list_sort and its like. */
        SORTED_LIST,
        /** The values of a median, of a quantile, or of the n least or greatest. */
        RANKED,
        /** The value and the default of lag or lead. */
        DEFAULT,
        RECURSION,
        REMAINDER,
        /** A written cast to a type that has a date or a time. */
        CAST
    }

    enum Role {
        VALUE,
        LIST,
        COLUMN
    }

    /** @param node for a column, its query */
    record Operand(Role role, JsonNode node) {
        boolean isLiteral() {
            return role == Role.VALUE && node.has("literal");
        }

        /** Its text, if it is a constant string. */
        Optional<String> string() {
            boolean isCast = node.at("/type_expr/type_name").asText().matches("(?i)varchar|text");
            JsonNode literal = (isCast ? node.path("child") : node).path("literal");
            return Optional.of(literal.path("text").asText())
                    .filter(_ ->
                            role == Role.VALUE && literal.path("kind").asText().equals("STRING"));
        }

        boolean mayBeText() {
            return !isLiteral()
                    && !NO_TEXT.matcher(node.at("/type_expr/type_name").asText())
                            .matches()
                    && !ARITHMETIC.matcher(SyntaxTree.function(node)).matches();
        }
    }

    private static final Pattern NO_TEXT =
            Pattern.compile("(?i).*int(eger|erval|\\d*)|dec.*|numeric|double|float\\d?|real|bool.*|date|time.*|uuid");
    private static final Pattern ARITHMETIC = Pattern.compile("[-+*/%]+|sum|avg|count(_star|_if)?|round|abs");
    private static final Pattern SEARCH = Pattern.compile("contains|(list|array)_(contains|has|position|indexof)");
    private static final Pattern OVERLAP = Pattern.compile("(list|array)_has_(any|all)|&&|@>|<@");
    private static final Pattern TEXT_TEST = Pattern.compile(
            "!?~~[~*]?|(not_)?i?like_escape|regexp_(full_match|matches)" + "|starts_with|\\^@|ends_with|prefix|suffix");
    private static final Pattern LIST_SORT =
            Pattern.compile("(list|array)_((reverse_)?sort|grade_up)|grade_up|list_(min|max)");
    static final Pattern LIST_AGGREGATE = Pattern.compile("(list|array)_aggr(egate)?|aggregate");
    private static final Pattern QUANTILE = Pattern.compile("(list_)?median|quantile(_disc)?");

    static List<Meeting> at(JsonNode node) {
        if (!node.has("type")) {
            return List.of();
        }
        return find(node).filter(Meeting::isWritten).toList();
    }

    /** False if no types of its operands could make it go wrong. */
    boolean isSuspect(boolean hasJson) {
        return switch (form) {
            case RECURSION, CAST -> true;
            case DEFAULT, REMAINDER -> !takesAnyType(operands.getLast().node());
            case PATTERN ->
                hasJson
                        && operands.stream()
                                .noneMatch(each -> each.string().orElse("").contains("\""));
            case CHOICE ->
                hasJson
                        && operands.stream().anyMatch(Operand::mayBeText)
                        && operands.stream()
                                        .filter(each -> each.mayBeText()
                                                || each.string().isPresent())
                                        .count()
                                > 1;
            case TEXT, EXTREME, ORDER, ORDER_OF_GROUPS, SORTED_LIST, RANKED ->
                hasJson && operands.stream().anyMatch(Operand::mayBeText);
            case COMPARISON, NULLIF, SUBQUERY ->
                operands.stream().anyMatch(Operand::mayBeText)
                        && (hasJson
                                || operands.stream()
                                                .filter(each -> !each.isLiteral()
                                                        || each.string().isEmpty())
                                                .count()
                                        > 1);
        };
    }

    boolean isSortKey() {
        return form == Form.ORDER || form == Form.ORDER_OF_GROUPS;
    }

    boolean isOrdering() {
        return (SyntaxTree.type(node) + node.path("comparison_type").asText()).matches(".*(THAN|BETWEEN).*")
                || SyntaxTree.function(node).matches("[<>]=?");
    }

    /** @param forms for each operand, makes its new text from its present one */
    void respell(List<UnaryOperator<String>> forms, Respelling text) {
        if (form == Form.NULLIF) {
            String value = text.operand(operands.getFirst().node());
            text.replace(
                    node,
                    "(CASE WHEN %s = %s THEN NULL ELSE %s END)"
                            .formatted(
                                    forms.getFirst().apply(value),
                                    forms.getLast()
                                            .apply(text.operand(
                                                    operands.getLast().node())),
                                    value));
            return;
        }
        if (isSortKey()) {
            String key = (form == Form.ORDER ? "" : "any_value")
                    + text.operand(operands.getFirst().node());
            text.replace(node, forms.getFirst().apply(key));
            return;
        }
        List<String> columns = new ArrayList<>();
        for (int at = 0; at < operands.size(); at++) {
            Operand operand = operands.get(at);
            if (operand.role() == Role.COLUMN) {
                columns.add(forms.get(at).apply(operands.size() > 2 ? "#" + (columns.size() + 1) : "COLUMNS(*)"));
            } else {
                String value = text.operand(operand.node());
                String changed = forms.get(at).apply(value);
                if (!changed.equals(value)) {
                    text.replace(operand.node(), changed);
                }
            }
        }
        if (!columns.isEmpty()) {
            select(columns, text);
        }
    }

    /** Makes other columns of those of its query. */
    void select(List<String> columns, Respelling text) {
        Respelling.Span query =
                form == Form.RECURSION ? text.afterUnion(node.path("right")) : text.bracketedAfter(node.path("child"));
        text.replace(query, "SELECT %s FROM (%s)".formatted(String.join(", ", columns), text.text(query)));
    }

    private static boolean takesAnyType(JsonNode value) {
        return value.has("literal")
                && !value.at("/literal/text").asText().matches("(?s).*\\d(\\.\\d|[eE]-|:).*|-?\\.\\d+");
    }

    /** The parser makes up some tests, such as that of IS TRUE. */
    private boolean isWritten() {
        return operands.stream()
                .allMatch(each -> (each.role() == Role.COLUMN || each.node().findValue(Respelling.LENGTH) != null)
                        && !SyntaxTree.type(each.node()).equals("OPERATOR_UNPACK"));
    }

    private static Stream<Meeting> find(JsonNode node) {
        return switch (SyntaxTree.type(node)) {
            case "COMPARE_IN", "COMPARE_NOT_IN" -> compared(node, node.path("children"));
            case "COMPARE_BETWEEN" ->
                of(Form.COMPARISON, node, List.of(node.path("input"), node.path("lower"), node.path("upper")));
            case "OPERATOR_COALESCE" -> of(Form.CHOICE, node, node.path("children"));
            case "CASE_EXPR" -> inCase(node);
            case "OPERATOR_CAST" -> TimeCasts.in(node);
            case "SUBQUERY" -> node.path("subquery_type").asText().equals("ANY") ? inQuery(node) : Stream.of();
            case "RECURSIVE_CTE_NODE" ->
                Stream.of(new Meeting(Form.RECURSION, node, List.of(new Operand(Role.COLUMN, node.path("right")))));
            case String type
            when type.startsWith("COMPARE_") && node.has(Respelling.START) ->
                compared(node, List.of(node.path("left"), node.path("right")));
            case "SELECT_NODE" -> SortKeys.in(node);
            case "PIVOT" -> inPivot(node);
            default -> Streams.concat(SortKeys.inCall(node), sortedBy(node), inCall(node), JsonTexts.in(node));
        };
    }

    /** A PIVOT compares its values with its list as text. */
    private static Stream<Meeting> inPivot(JsonNode pivot) {
        return pivot.path("pivots")
                .valueStream()
                .filter(each ->
                        SyntaxTree.strings(each.path("entries")).noneMatch(entry -> entry.matches("(?s)\".*|null")))
                .flatMap(each -> each.path("pivot_expressions").valueStream())
                .flatMap(value -> of(Form.PATTERN, value, List.of(value)));
    }

    private static Stream<Meeting> sortedBy(JsonNode call) {
        String function = SyntaxTree.function(call);
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (function.endsWith("_disc") && SortKeys.ordersItsValues(call)) {
            return of(Form.RANKED, call, List.of(call.at("/order_bys/orders/0/expression")));
        }
        if (arguments.isEmpty()) {
            return Stream.of();
        }
        if (LIST_SORT.matcher(function).matches()) {
            return of(Form.SORTED_LIST, call, arguments.subList(0, 1));
        }
        boolean isRanked = LIST_AGGREGATE.matcher(function).matches()
                ? call.at("/arguments/1/expression/literal/text").asText().matches("(?i)min|max|median")
                : QUANTILE.matcher(function).matches() || (arguments.size() == 2 && function.matches("min|max"));
        return isRanked ? of(Form.RANKED, call, arguments.subList(0, 1)) : Stream.of();
    }

    private static Stream<Meeting> inCall(JsonNode call) {
        String function = SyntaxTree.function(call);
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (arguments.size() < 2) {
            return arguments.size() == 1 && (function.equals("min") || function.equals("max"))
                    ? of(Form.EXTREME, call, arguments)
                    : Stream.of();
        }
        boolean isOverlap = OVERLAP.matcher(function).matches();
        if (isOverlap || SEARCH.matcher(function).matches()) {
            return Stream.of(new Meeting(
                    Form.COMPARISON,
                    call,
                    List.of(
                            new Operand(Role.LIST, arguments.getFirst()),
                            new Operand(isOverlap ? Role.LIST : Role.VALUE, arguments.get(1)))));
        }
        return switch (function) {
            case "nullif" -> arguments.size() == 2 ? of(Form.NULLIF, call, arguments) : Stream.of();
            case "%", "mod" -> of(Form.REMAINDER, call, arguments);
            case "least", "greatest" -> of(Form.EXTREME, call, arguments);
            case "=", "==", "<>", "!=", "<", "<=", ">", ">=" -> compared(call, arguments);
            case "arg_min", "arg_max", "argmin", "argmax", "min_by", "max_by", "arg_min_null", "arg_max_null" ->
                of(Form.ORDER, arguments.get(1), arguments.subList(1, 2)).flatMap(SortKeys::byField);
            case "if" -> of(Form.CHOICE, call, arguments.subList(1, arguments.size()));
            case "lag", "lead", "list_resize", "array_resize" ->
                arguments.size() == 3 || call.at("/arguments/1/name").asText().equalsIgnoreCase("default")
                        ? of(Form.DEFAULT, call, List.of(arguments.getFirst(), arguments.get(defaultAt(call))))
                        : Stream.of();
            default ->
                TEXT_TEST.matcher(function).matches() ? of(Form.PATTERN, call, arguments.subList(0, 2)) : Stream.of();
        };
    }

    private static int defaultAt(JsonNode call) {
        return call.at("/arguments/1/name").asText().equalsIgnoreCase("default") ? 1 : 2;
    }

    /** Rows meet field by field. */
    private static Stream<Meeting> compared(JsonNode test, Iterable<JsonNode> values) {
        List<JsonNode> rows = ImmutableList.copyOf(values);
        return rows.stream().allMatch(row -> RowComparisons.isRowLike(rows.getFirst(), row))
                ? IntStream.range(0, rows.getFirst().path("arguments").size())
                        .boxed()
                        .flatMap(field -> compared(
                                test,
                                rows.stream()
                                        .map(row -> SyntaxTree.arguments(row).get(field))
                                        .toList()))
                : of(Form.COMPARISON, test, rows);
    }

    /** The tree has the operand of a CASE once for each WHEN. */
    private static Stream<Meeting> inCase(JsonNode choice) {
        JsonNode first = choice.at("/case_checks/0/when_expr");
        List<JsonNode> checks = ImmutableList.copyOf(choice.path("case_checks"));
        Stream<JsonNode> results = Stream.concat(
                checks.stream().map(check -> check.path("then_expr")),
                Stream.of(choice.path("else_expr")).filter(other -> other.findValue(Respelling.LENGTH) != null));
        Stream<JsonNode> compared = Stream.concat(
                Stream.of(first.path("left")), checks.stream().map(check -> check.at("/when_expr/right")));
        boolean hasOperand = SyntaxTree.type(first).equals("COMPARE_EQUAL") && !first.has(Respelling.START);
        return Stream.concat(
                of(Form.CHOICE, choice, results.toList()),
                hasOperand ? of(Form.COMPARISON, choice, compared.toList()) : Stream.of());
    }

    private static Stream<Meeting> inQuery(JsonNode test) {
        JsonNode value = test.path("child");
        JsonNode query = test.at("/subquery/node");
        JsonNode item = query.at("/select_list/0");
        if (SyntaxTree.function(item).equals("unnest") && !item.has(Respelling.START)) {
            return Stream.of(new Meeting(
                    Form.COMPARISON,
                    test,
                    List.of(
                            new Operand(Role.VALUE, value),
                            new Operand(Role.LIST, item.at("/arguments/0/expression")))));
        }
        List<JsonNode> values = SyntaxTree.function(value).equals("row") ? SyntaxTree.arguments(value) : List.of(value);
        return Stream.of(new Meeting(
                Form.SUBQUERY,
                test,
                Stream.concat(
                                values.stream().map(each -> new Operand(Role.VALUE, each)),
                                IntStream.range(0, values.size()).mapToObj(_ -> new Operand(Role.COLUMN, query)))
                        .toList()));
    }

    private static Stream<Meeting> of(Form form, JsonNode node, Iterable<JsonNode> values) {
        return Stream.of(new Meeting(
                form,
                node,
                Streams.stream(values)
                        .map(value -> new Operand(Role.VALUE, value))
                        .toList()));
    }
}
