package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query's groups of values that DuckDB casts to one type, such as the results of a CASE or a column of a UNION. */
public final class SharedTypes {
    private final SqlTokens query;
    private final UnaryOperator<String> duckDb;

    /** Inner ones come first. */
    private final List<JsonNode> nodes;

    private final List<String> tables;
    private final IdentityHashMap<JsonNode, JsonNode> scopes = new IdentityHashMap<>();
    private final List<List<JsonNode>> groups = new ArrayList<>();
    private final Set<List<JsonNode>> columns = Sets.newIdentityHashSet();

    /** After so many groups, each item of a select list is one by itself, since a star may carry it into another.
     * An item from which a part of a UNION computes another must keep its type. */
    private final int shared;

    /** @param duckDb gives the value of a query */
    public SharedTypes(String query, UnaryOperator<String> duckDb) {
        this.query = SqlTokens.of(query);
        this.duckDb = duckDb;
        this.nodes = ImmutableList.copyOf(Traverser.<JsonNode>forTree(parent -> parent)
                .depthFirstPostOrder(References.parseTree(query, duckDb.apply(References.treeOf(query)))));
        this.tables = GroupSpellings.tablesIn(nodes.getLast());
        findScopes(nodes.getLast(), nodes.getLast());
        for (JsonNode node : nodes) {
            add(operands(node).stream());
            List<List<JsonNode>> rows = rows(node);
            IntStream.range(0, rows.stream().mapToInt(List::size).max().orElse(0))
                    .forEach(at -> columns.add(
                            add(rows.stream().filter(row -> at < row.size()).map(row -> row.get(at)))));
        }
        this.shared = groups.size();
        Set<String> inputs = nodes.stream()
                .filter(node -> node.has("setop_type"))
                .flatMap(SharedTypes::selectLists)
                .flatMap(List::stream)
                .filter(item -> item.has("alias") || !item.has("column_names"))
                .flatMap(item -> SyntaxTree.parts(item)
                        .filter(part -> part.has("column_names"))
                        .map(SharedTypes::lastName)
                        .filter(name -> !name.equals(nameOf(item))))
                .collect(Collectors.toSet());
        items().filter(item -> !inputs.contains(nameOf(item))).forEach(item -> columns.add(add(Stream.of(item))));
    }

    /** A plan does not have the queries that are only described. */
    public static String withDescribedMended(String query, UnaryOperator<String> mend) {
        List<Token> tokens = SqlTokens.of(query).rest();
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (int at = 0; at + 1 < tokens.size(); at++) {
            if (tokens.get(at).is("DESCRIBE") && (at == 0 || tokens.get(at - 1).is("("))) {
                int start = tokens.get(at).end();
                for (int depth = 0;
                        at + 1 < tokens.size() && depth + tokens.get(at + 1).nesting() >= 0; ) {
                    depth += tokens.get(++at).nesting();
                }
                text.append(query, copied, start).append(' ');
                copied = tokens.get(at).end();
                text.append(mend.apply(query.substring(start, copied)));
            }
        }
        return text.append(query, copied, query.length()).toString();
    }

    public int count() {
        return groups.size();
    }

    /** The groups that have a value in the place of this expression of the query's plan. */
    public IntStream groupsAt(JsonNode planned) {
        return IntStream.range(0, shared)
                .filter(group -> groups.get(group).stream()
                        .anyMatch(value -> value.path(Respelling.START).equals(planned.path(Respelling.START))
                                && value.path(Respelling.LENGTH).asInt()
                                        == planned.path(Respelling.LENGTH).asInt()));
    }

    /** A query with the same groups and types, whose own casts to 38 digits take text. In its plan, they round nothing. */
    public String withoutOwnRounding() {
        IdentityHashMap<JsonNode, String> forms = new IdentityHashMap<>();
        nodes.stream()
                .filter(cast -> cast.path("type_expr").findValuesAsText("text").contains("38"))
                .forEach(cast -> forms.put(cast.path("child"), "(%s::VARCHAR)"));
        forms.keySet().removeIf(value -> value.at("/literal/kind").asText().equals("STRING"));
        return respelled(forms);
    }

    /** Gives each of these groups at least so many decimals. Unlike a cast, adding a zero can change no value. */
    public String withDecimals(Map<Integer, Integer> scales) {
        IdentityHashMap<JsonNode, String> forms = new IdentityHashMap<>();
        scales.forEach((index, scale) -> groups.stream()
                .filter(group -> areAlike(group, groups.get(index)))
                .flatMap(List::stream)
                .forEach(value -> forms.put(value, raised("%s", scale))));
        return respelled(forms);
    }

    /** The set operations whose columns the text does not pair. Inner ones come first. */
    public List<JsonNode> unpairedSets() {
        return nodes.stream()
                .filter(node -> node.has("setop_type")
                        && (isByName(node)
                                || selectLists(node).flatMap(List::stream).anyMatch(SharedTypes::isStar)))
                .toList();
    }

    /** @param scales for the columns of one of {@link #unpairedSets}, by their names in lower case */
    public String withDecimalsByName(int set, Map<String, Integer> scales) {
        IdentityHashMap<JsonNode, String> forms = new IdentityHashMap<>();
        selectLists(unpairedSets().get(set)).forEach(items -> {
            Map<String, Integer> others = new HashMap<>(scales);
            for (JsonNode item : items) {
                Optional.ofNullable(others.remove(nameOf(item)))
                        .filter(_ -> !item.has("literal") && !isReused(item, items))
                        .ifPresent(scale -> forms.put(item, raised("%s", scale)));
            }
            String replaced = Sql.list(
                    List.copyOf(others.entrySet()),
                    each -> raised(Sql.name(each.getKey()), each.getValue()) + " AS " + Sql.name(each.getKey()));
            items.stream()
                    .filter(item -> isStar(item) && item.has(Respelling.LENGTH) && !others.isEmpty())
                    .limit(1)
                    .forEach(star -> forms.put(star, "%s REPLACE (" + replaced.replace("%", "%%") + ")"));
        });
        return respelled(forms);
    }

    /** Those of all select lists, in lower case. */
    public List<String> itemNames() {
        return items().map(SharedTypes::nameOf)
                .filter(name -> !name.isEmpty())
                .distinct()
                .toList();
    }

    private Stream<JsonNode> items() {
        return nodes.stream().flatMap(node -> node.path("select_list").valueStream());
    }

    static String nameOf(JsonNode item) {
        return item.has("alias") ? Ascii.toLowerCase(item.path("alias").asText()) : lastName(item);
    }

    private static String lastName(JsonNode column) {
        JsonNode names = column.path("column_names");
        return Ascii.toLowerCase(names.path(names.size() - 1).asText());
    }

    static String raised(String value, int scale) {
        return "(" + value + " + 0::DECIMAL(38, " + scale + "))";
    }

    /**
     * Makes numbers of the strings in these places.
     *
     * @param scales of each one's neighbour
     * @param withCopies whether equal expressions are changed too, as GROUP BY needs
     */
    public String unquoted(Map<Integer, Integer> scales, boolean withCopies) {
        IdentityHashMap<JsonNode, JsonNode> parents = new IdentityHashMap<>();
        findQuotedNumbers(nodes.getLast(), nodes.getLast(), parents);
        IdentityHashMap<JsonNode, String> rounded = new IdentityHashMap<>();
        parents.forEach((string, parent) -> Optional.ofNullable(
                        scales.get(string.path(Respelling.START).asInt()))
                .ifPresent(scale -> rounded.put(string, number(string, parent, scale))));
        IdentityHashMap<JsonNode, String> forms = new IdentityHashMap<>(rounded);
        if (withCopies) {
            rounded.forEach((string, number) -> parents.forEach((other, parent) -> {
                if (other.path("literal").equals(string.path("literal"))
                        && isCopy(parent, parents.getOrDefault(string, string))) {
                    forms.putIfAbsent(other, number);
                }
            }));
        }
        return respelled(forms);
    }

    private static void findQuotedNumbers(JsonNode node, JsonNode parent, IdentityHashMap<JsonNode, JsonNode> parents) {
        if (node.at("/literal/kind").asText().equals("STRING")
                && PostgresConstants.NUMBER
                        .matcher(node.at("/literal/text").asText().strip())
                        .matches()) {
            parents.put(node, parent);
        }
        node.forEach(part -> findQuotedNumbers(part, node.has("class") ? node : parent, parents));
    }

    /** A long fraction would leave its neighbour no room. In a comparison, one more decimal than that has means the same. */
    private static String number(JsonNode string, JsonNode parent, int scale) {
        BigDecimal number = new BigDecimal(string.at("/literal/text").asText().strip());
        if (number.scale() > Numerics.MOST_DECIMALS && SyntaxTree.type(parent).startsWith("COMPARE_")) {
            number = number.setScale(scale, RoundingMode.FLOOR).add(BigDecimal.valueOf(5, scale + 1));
        }
        return "(" + number.toPlainString() + ")";
    }

    /** An expression must stay equal to its copy in GROUP BY. */
    private boolean areAlike(List<JsonNode> one, List<JsonNode> other) {
        return (columns.contains(one) || columns.contains(other))
                ? one.equals(other)
                : one.size() == other.size()
                        && Streams.zip(one.stream(), other.stream(), this::isCopy)
                                .allMatch(isCopy -> isCopy);
    }

    /** In another SELECT, the same names mean other columns. The ORDER BY of a UNION may repeat an item of any. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isCopy(JsonNode one, JsonNode other) {
        JsonNode scope = scopes.getOrDefault(one, one);
        JsonNode otherScope = scopes.getOrDefault(other, other);
        return (scope == otherScope || scope.has("setop_type") || otherScope.has("setop_type"))
                && GroupSpellings.mayBeSame(one, other, tables);
    }

    private void findScopes(JsonNode node, JsonNode outer) {
        JsonNode scope = node.has("select_list") || node.has("setop_type") ? node : outer;
        scopes.put(node, scope);
        node.forEach(part -> findScopes(part, scope));
    }

    private String respelled(IdentityHashMap<JsonNode, String> forms) {
        Respelling text = new Respelling(query);
        // The tree repeats parts such as the operand of a CASE.
        Set<Respelling.Span> done = new HashSet<>();
        Set<JsonNode> items = Sets.newIdentityHashSet();
        nodes.forEach(node -> node.path("select_list").forEach(items::add));
        for (JsonNode node : nodes) {
            String form = forms.get(node);
            if (form != null && done.add(text.span(node))) {
                text.replace(node, form.formatted(isStar(node) ? text.text(text.span(node)) : text.operand(node)));
            }
            if (items.contains(node)) {
                FaultyForms.formerName(node, text, duckDb).ifPresent(name -> text.alias(node, name));
            }
        }
        return text.text();
    }

    private List<JsonNode> add(Stream<JsonNode> values) {
        List<JsonNode> group = values.filter(value -> value.findValue(Respelling.LENGTH) != null
                        && !isStar(value)
                        && !SyntaxTree.function(value).equals("unnest")
                        && !value.at("/literal/kind").asText().matches("NULL_LITERAL|STRING"))
                .toList();
        if (!group.isEmpty()) {
            groups.add(group);
        }
        return group;
    }

    private static List<JsonNode> operands(JsonNode node) {
        List<JsonNode> arguments = SyntaxTree.arguments(node);
        return switch (arguments.isEmpty() ? SyntaxTree.type(node) : SyntaxTree.function(node)) {
            case "CASE_EXPR" ->
                Stream.concat(
                                node.path("case_checks").valueStream().map(check -> check.path("then_expr")),
                                Stream.of(node.path("else_expr")))
                        .toList();
            case "COMPARE_BETWEEN" -> List.of(node.path("input"), node.path("lower"), node.path("upper"));
            case "OPERATOR_COALESCE", "COMPARE_IN", "COMPARE_NOT_IN", "ARRAY_CONSTRUCTOR" ->
                ImmutableList.copyOf(node.path("children"));
            case "least", "greatest", "ifnull", "list_value", "array_value" -> arguments;
            case "if", "contains", "list_contains" -> arguments.subList(1, arguments.size());
            case "lag", "lead" -> arguments.subList(0, 1);
            default -> List.of();
        };
    }

    private static List<List<JsonNode>> rows(JsonNode node) {
        if (node.has("setop_type")) {
            return byPosition(node).toList();
        }
        if (node.path("subquery_type").asText().equals("ANY")) {
            return Stream.concat(Stream.of(fields(node.path("child"))), byPosition(node.at("/subquery/node")))
                    .toList();
        }
        if (SyntaxTree.function(node.path("left")).equals("row")
                && SyntaxTree.function(node.path("right")).equals("row")) {
            return List.of(fields(node.path("left")), fields(node.path("right")));
        }
        return node.path("values")
                .valueStream()
                .map(row -> row.valueStream().toList())
                .toList();
    }

    private static List<JsonNode> fields(JsonNode value) {
        return SyntaxTree.function(value).equals("row") ? SyntaxTree.arguments(value) : List.of(value);
    }

    /** The items whose columns the text tells. A star or an unnest shifts those after it. */
    private static Stream<List<JsonNode>> byPosition(JsonNode query) {
        if (query.has("setop_type")) {
            return isByName(query)
                    ? Stream.of()
                    : query.path("children").valueStream().flatMap(SharedTypes::byPosition);
        }
        return Stream.of(query.path("select_list")
                .valueStream()
                .takeWhile(item -> SyntaxTree.parts(item).noneMatch(SharedTypes::isStar)
                        && !SyntaxTree.function(item).equals("unnest"))
                .map(item -> isReused(item, query.path("select_list")) ? MissingNode.getInstance() : item)
                .toList());
    }

    /** Another item may need it as the integer that it is. */
    private static boolean isReused(JsonNode item, Iterable<JsonNode> items) {
        Predicate<JsonNode> reads = reader -> reader.findValues("column_names").stream()
                .anyMatch(names -> Ascii.equalsIgnoreCase(
                        names.path(0).asText(), item.path("alias").asText()));
        return item.has("alias") && !reads.test(item) && Streams.stream(items).anyMatch(reads);
    }

    private static boolean isByName(JsonNode query) {
        return query.path("setop_type").asText().endsWith("BY_NAME");
    }

    static boolean isStar(JsonNode item) {
        return SyntaxTree.type(item).equals("STAR");
    }

    static Stream<List<JsonNode>> selectLists(JsonNode query) {
        return query.has("setop_type")
                ? query.path("children").valueStream().flatMap(SharedTypes::selectLists)
                : Stream.of(ImmutableList.copyOf(query.path("select_list")));
    }
}
