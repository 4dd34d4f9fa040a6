package io.tallyhouse.query.engine.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.tallyhouse.query.engine.syntax.SyntaxTree;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads from a query's syntax tree which tables and views each of its uses of the system's catalog can be about. A comparison of a name
 * or an oid with constants limits one use, and equal oids pass that on to others. Whatever it does not know limits nothing.
 */
final class WantedRelations {
    /**
     * One reading of a system table, or one call of a system function.
     *
     * @param conditions a table or view that fails any of them can be left out, with no effect on the query's answer
     */
    record Use(String definition, Set<Wanted> conditions) {}

    /** What the file of definitions says. */
    interface Definitions {
        /** The one that a table's name in the query means. */
        Optional<String> tableNamed(List<String> path);

        boolean has(String name);

        boolean isAlwaysEmpty(String name);
    }

    private enum Role {
        OID,
        NAME,
        NAMESPACE
    }

    private record Column(Role role, Set<Wanted> conditions) {}

    /** Something in a FROM clause. */
    private record Source(
            String alias,
            Function<String, Optional<Column>> columns,
            Set<Wanted> conditions,
            boolean answersBareNames) {
        Source(String alias, Function<String, Optional<Column>> columns, Set<Wanted> conditions) {
            this(alias, columns, conditions, true);
        }
    }

    /** @param limited the sources whose rows are dropped where it does not hold */
    private record Term(JsonNode test, List<Source> visible, List<Source> limited) {}

    private static final Map<String, Role> STANDARD = Map.of("table_name", Role.NAME, "table_schema", Role.NAMESPACE);
    private static final Map<String, Map<String, Role>> ROLES = Map.of(
            "pg_class", Map.of("oid", Role.OID, "relname", Role.NAME),
            "pg_attribute", Map.of("attrelid", Role.OID),
            "pg_description", Map.of("objoid", Role.OID),
            "pg_tables", Map.of("tablename", Role.NAME, "schemaname", Role.NAMESPACE),
            "pg_views", Map.of("viewname", Role.NAME, "schemaname", Role.NAMESPACE),
            "tables", STANDARD,
            "columns", STANDARD,
            "views", STANDARD);

    /** Their first argument is the oid that they are about. */
    private static final Set<String> OF_AN_OID =
            Set.of("obj_description", "col_description", "pg_get_viewdef", "pg_table_is_visible");

    private static final String ANY_ALIAS = "*";

    /** Each passes conditions over at least one more join. */
    private static final int MOST_ROUNDS = 4;

    private final Definitions definitions;
    private final List<Use> uses = new ArrayList<>();

    private WantedRelations(Definitions definitions) {
        this.definitions = definitions;
    }

    static List<Use> in(JsonNode tree, Definitions definitions) {
        WantedRelations found = new WantedRelations(definitions);
        found.visit(tree, List.of());
        boolean hidesADefinition =
                tree.findValuesAsText("key").stream().map(Ascii::toLowerCase).anyMatch(definitions::has);
        return hidesADefinition
                ? found.uses.stream()
                        .map(use -> new Use(use.definition(), Set.of()))
                        .toList()
                : found.uses;
    }

    /** @param visible the sources that its columns may name, innermost first */
    private void visit(JsonNode node, List<Source> visible) {
        if (type(node).equals("SELECT_NODE")) {
            visitSelect(node, visible);
            return;
        }
        String function = SyntaxTree.function(node);
        if (definitions.has(function)) {
            uses.add(new Use(function, conditionsOfCall(node, visible)));
        } else if (type(node).equals("BASE_TABLE")) {
            tableNamed(node).ifPresent(name -> uses.add(new Use(name, Set.of())));
        }
        node.forEach(part -> visit(part, visible));
    }

    /** Returns its own sources. */
    private List<Source> visitSelect(JsonNode select, List<Source> outer) {
        List<Term> terms = new ArrayList<>();
        List<JsonNode> joinConditions = new ArrayList<>();
        List<Source> own = sources(select.path("from_table"), terms, joinConditions);
        conjuncts(select.path("where_clause")).forEach(test -> terms.add(new Term(test, own, own)));
        for (int round = 0; round < MOST_ROUNDS && !select.has("sample"); round++) {
            terms.forEach(term -> apply(term, outer));
        }
        // A join's condition sees only some of the sources.
        joinConditions.forEach(condition -> visit(condition, List.of()));
        List<Source> visible = Stream.concat(own.stream(), outer.stream().map(WantedRelations::onlyByAlias))
                .toList();
        select.forEachEntry((name, part) -> {
            if (!name.equals("from_table")) {
                visit(part, name.equals("cte_map") ? List.of() : visible);
            }
        });
        return own;
    }

    private List<Source> sources(JsonNode from, List<Term> terms, List<JsonNode> joinConditions) {
        String kind = from.path("join_type").asText();
        boolean isPlain = !from.has("sample") && !from.has("column_name_alias") && !from.has("using_columns");
        if (isPlain
                && type(from).equals("JOIN")
                && !from.has("alias")
                && kind.matches("INNER|LEFT")
                && from.path("ref_type").asText().matches("REGULAR|CROSS")) {
            List<Source> left = sources(from.path("left"), terms, joinConditions);
            List<Source> right = sources(from.path("right"), terms, joinConditions);
            List<Source> both = Stream.concat(left.stream(), right.stream()).toList();
            conjuncts(from.path("condition"))
                    .forEach(test -> terms.add(new Term(test, both, kind.equals("INNER") ? both : right)));
            joinConditions.add(from.path("condition"));
            return both;
        }
        String alias = Ascii.toLowerCase(
                from.path("alias").asText(from.path("table_name").asText()));
        Optional<String> table = Optional.of(from)
                .filter(_ -> isPlain && type(from).equals("BASE_TABLE"))
                .flatMap(this::tableNamed);
        if (table.isPresent()) {
            return List.of(systemTable(table.get(), alias));
        }
        JsonNode query = from.at("/subquery/node");
        if (isPlain && type(query).equals("SELECT_NODE")) {
            List<Source> inner = visitSelect(query, List.of());
            return List.of(new Source(alias, name -> selected(query, name, inner), new HashSet<>()));
        }
        visit(from, List.of());
        // The names inside such a join are unknown, and may hide those of outer queries.
        return List.of(new Source(
                type(from).matches("JOIN|PIVOT|TABLE_FUNCTION") && !from.has("alias") ? ANY_ALIAS : alias,
                _ -> Optional.empty(),
                new HashSet<>()));
    }

    private Source systemTable(String name, String alias) {
        Set<Wanted> conditions = new HashSet<>();
        uses.add(new Use(name, conditions));
        if (definitions.isAlwaysEmpty(name)) {
            return onlyByAlias(new Source(
                    alias, _ -> Optional.of(new Column(Role.OID, Set.of(Wanted.NONE))), new HashSet<>()));
        }
        return new Source(
                alias,
                column -> Optional.ofNullable(ROLES.getOrDefault(name, Map.of()).get(column))
                        .map(role -> new Column(role, conditions)),
                conditions);
    }

    /** A subquery's rows can limit others, but are not limited themselves, since it may count them. */
    private static Optional<Column> selected(JsonNode query, String name, List<Source> inner) {
        for (JsonNode item : query.path("select_list")) {
            if (item.findValuesAsText("class").contains("STAR")) {
                break;
            }
            if (item.path("alias").asText(lastName(item)).equalsIgnoreCase(name)) {
                return column(item, inner).map(found -> new Column(found.role(), Set.copyOf(found.conditions())));
            }
        }
        return Optional.empty();
    }

    private static void apply(Term term, List<Source> outer) {
        JsonNode test = term.test();
        List<JsonNode> sides = switch (type(test)) {
            case "COMPARE_EQUAL" -> List.of(test.path("left"), test.path("right"));
            case "COMPARE_IN" -> ImmutableList.copyOf(test.path("children"));
            default -> SyntaxTree.function(test).equals("~~") ? SyntaxTree.arguments(test) : List.of();
        };
        List<Source> visible = Stream.concat(
                        term.visible().stream(), outer.stream().map(WantedRelations::onlyByAlias))
                .toList();
        for (int side = 0; side < Math.min(sides.size(), type(test).equals("COMPARE_EQUAL") ? 2 : 1); side++) {
            List<JsonNode> others = side == 0 ? sides.subList(1, sides.size()) : sides.subList(0, 1);
            column(sides.get(side), visible)
                    .filter(own ->
                            term.limited().stream().anyMatch(source -> isSame(source.conditions(), own.conditions())))
                    .ifPresent(own -> own.conditions().addAll(conditions(own.role(), test, others, visible)));
        }
    }

    private static Set<Wanted> conditions(Role role, JsonNode test, List<JsonNode> values, List<Source> visible) {
        if (role == Role.OID) {
            return values.size() == 1 && !test.has("function_name")
                    ? conditionsOfOid(values.getFirst(), visible)
                    : Set.of();
        }
        List<String> texts = values.stream()
                .map(WantedRelations::text)
                .flatMap(Optional::stream)
                .toList();
        if (texts.size() < values.size()) {
            return Set.of();
        }
        if (test.has("function_name") && texts.getFirst().matches("(?s).*[%_\\\\].*")) {
            return role == Role.NAME && !texts.getFirst().contains("\\")
                    ? Set.of(new Wanted.NamesLike(texts.getFirst()))
                    : Set.of();
        }
        return Set.of(
                role == Role.NAME ? new Wanted.Names(Set.copyOf(texts)) : new Wanted.Namespaces(Set.copyOf(texts)));
    }

    private static Set<Wanted> conditionsOfCall(JsonNode call, List<Source> visible) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (arguments.isEmpty()
                || call.at("/qualified_name/path").size() != 1
                || call.at("/arguments/0").has("name")) {
            return Set.of();
        }
        if (SyntaxTree.function(call).equals("to_regclass")) {
            return text(arguments.getFirst()).map(WantedRelations::namesEnding).stream()
                    .collect(Collectors.toSet());
        }
        return OF_AN_OID.contains(SyntaxTree.function(call))
                ? conditionsOfOid(arguments.getFirst(), visible)
                : Set.of();
    }

    private static Set<Wanted> conditionsOfOid(JsonNode oid, List<Source> visible) {
        JsonNode value = withoutCasts(oid, "oid|regclass|bigint|int(eger|4|8)?");
        if (SyntaxTree.function(value).equals("to_regclass")) {
            return conditionsOfCall(value, visible);
        }
        Long number = Longs.tryParse(value.at("/literal/text").asText());
        return number != null && value.at("/literal/kind").asText().matches("INTEGER|STRING")
                ? Set.of(new Wanted.Oid(number))
                : column(value, visible)
                        .filter(other -> other.role() == Role.OID)
                        .map(other -> Set.copyOf(other.conditions()))
                        .orElse(Set.of());
    }

    /** Any dot may part the namespace from the name. */
    private static Wanted namesEnding(String qualified) {
        String path = qualified.replace("\"", "");
        Set<String> names = new HashSet<>(Set.of(path));
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            names.add(path.substring(dot + 1));
        }
        return new Wanted.Names(names);
    }

    private static Optional<Column> column(JsonNode expression, List<Source> visible) {
        JsonNode names = expression.path("column_names");
        String name = Ascii.toLowerCase(lastName(expression));
        if (names.size() == 1) {
            // If two sources had it, the query would be refused.
            return visible.stream()
                    .filter(Source::answersBareNames)
                    .flatMap(source -> source.columns().apply(name).stream())
                    .findFirst();
        }
        String alias = Ascii.toLowerCase(names.path(names.size() - 2).asText());
        return visible.stream()
                .filter(source -> source.alias().equals(alias) || source.alias().equals(ANY_ALIAS))
                .findFirst()
                .filter(source -> !names.isEmpty()
                        && visible.stream()
                                        .filter(other -> other.alias().equals(alias))
                                        .count()
                                == 1)
                .flatMap(source -> source.columns().apply(name));
    }

    private static Source onlyByAlias(Source source) {
        return new Source(source.alias(), source.columns(), source.conditions(), false);
    }

    @SuppressWarnings("ReferenceEquality") // Each source has a set of its own.
    private static boolean isSame(Set<Wanted> one, Set<Wanted> other) {
        return one == other;
    }

    private Optional<String> tableNamed(JsonNode table) {
        return definitions.tableNamed(table.at("/qualified_name/path")
                .valueStream()
                .map(JsonNode::asText)
                .toList());
    }

    private static List<JsonNode> conjuncts(JsonNode test) {
        return type(test).equals("CONJUNCTION_AND")
                ? test.path("children")
                        .valueStream()
                        .flatMap(part -> conjuncts(part).stream())
                        .toList()
                : List.of(test);
    }

    private static Optional<String> text(JsonNode expression) {
        JsonNode literal = withoutCasts(expression, "varchar|text").path("literal");
        return Optional.of(literal.path("text").asText())
                .filter(_ -> literal.path("kind").asText().equals("STRING"));
    }

    private static JsonNode withoutCasts(JsonNode expression, String types) {
        return expression.at("/type_expr/type_name").asText().matches("(?i)" + types)
                        && expression.findValue("collation") == null
                ? withoutCasts(expression.path("child"), types)
                : expression;
    }

    private static String lastName(JsonNode expression) {
        JsonNode names = expression.path("column_names");
        return names.path(names.size() - 1).asText();
    }

    private static String type(JsonNode node) {
        return node.path("type").asText();
    }
}
