package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.syntax.NumberScope.Origin;
import io.tallyhouse.query.engine.syntax.NumberScope.Relation;
import io.tallyhouse.query.engine.syntax.References.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a query takes all the rows after an offset, or refuses it. Only one form counts: a source's own numbers are compared
 * with its {@code consumed()} in a condition, and nothing else picks among those rows by their numbers or their count.
 */
public final class NewRowsProof {
    /** A table that has the numbers. */
    public record Source(String uuid, Schema columns) {}

    /** @param sources those whose new rows reach it */
    private record Result(Map<String, Origin> columns, Set<String> sources) {}

    /** @param filters the relations whose rows it can leave out */
    private record Condition(JsonNode expression, List<Relation> filters) {}

    /** One comparison of a relation's numbers with their own offset. */
    private record Match(Relation relation, String source, JsonNode column, JsonNode call) {}

    private final Map<Long, Reference> tables;
    private final Function<Name, Optional<Source>> sourceNamed;
    private final Set<JsonNode> understood = Sets.newIdentityHashSet();
    /** The queries of which only a first row is wanted. */
    private final Set<JsonNode> existing = Sets.newIdentityHashSet();

    private final Set<String> discarded = new HashSet<>();

    public NewRowsProof(List<Reference> references, Function<Name, Optional<Source>> sourceNamed) {
        this.tables = Maps.uniqueIndex(references, Reference::location);
        this.sourceNamed = sourceNamed;
    }

    /** Returns the sources whose offsets may move. That leaves out any whose rows the query discards whole. */
    public Set<String> sourcesTakenBy(JsonNode tree) {
        Set<String> taken = query(tree.at("/statements/0/node"), Map.of(), null).sources();
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (ConsumedCalls.sourceIn(node).isPresent()
                    && !(understood.contains(node)
                            && Sets.union(taken, discarded).contains(sourceOf(node)))) {
                throw Failure.INVALID.because(
                        "write t.%s > consumed('t') as a condition of its own, in the WHERE of the SELECT that reads %s with no AT clause or sample"
                                .formatted(
                                        RowNumbers.NAME,
                                        ConsumedCalls.sourceIn(node).orElseThrow()));
            }
        }
        return taken;
    }

    private Result query(JsonNode node, Map<String, Result> outerWith, @Nullable NumberScope outer) {
        Map<String, Result> with = new HashMap<>(outerWith);
        for (JsonNode named : node.at("/cte_map/map")) {
            Result result = query(named.at("/value/query_node"), with, outer);
            with.put(
                    Ascii.toLowerCase(named.path("key").asText()),
                    named.path("value").has("aliases") ? partial(result) : result);
        }
        Result result = node.has("select_list") ? select(node, with, outer) : combined(node, with, outer);
        if (node.has("sample")) {
            result = cut(result);
        }
        for (JsonNode modifier : node.path("modifiers")) {
            if (is(modifier.path("limit"), "0")) {
                discarded.addAll(result.sources());
                return new Result(Map.of(), Set.of());
            }
            if ((modifier.has("limit")
                            && !existing.contains(node)
                            && !modifier.at("/limit/literal/kind").asText().equals("NULL_LITERAL"))
                    || (modifier.has("offset") && !is(modifier.path("offset"), "0"))) {
                result = cut(result);
            }
        }
        return result;
    }

    private Result combined(JsonNode node, Map<String, Result> with, @Nullable NumberScope outer) {
        Result all = new Result(new HashMap<>(), new HashSet<>());
        for (JsonNode part :
                node.has("children") ? node.path("children") : List.of(node.path("left"), node.path("right"))) {
            Result result = part.isMissingNode() ? all : partial(query(part, with, outer));
            all.columns().putAll(result.columns());
            all.sources().addAll(result.sources());
        }
        return all;
    }

    private Result select(JsonNode node, Map<String, Result> with, @Nullable NumberScope outer) {
        NumberScope scope = new NumberScope(outer);
        Set<String> sources = new HashSet<>();
        List<Condition> conditions = new ArrayList<>();
        List<Relation> all = from(node.path("from_table"), scope, with, conditions, sources);
        conditions.add(new Condition(node.path("where_clause"), all));
        conditions.forEach(condition -> sources.addAll(filter(condition.expression(), condition.filters(), scope)));
        scope.select(node.path("select_list"));
        List<JsonNode> clauses = Stream.concat(
                        conditions.stream().map(Condition::expression),
                        Stream.of(node.path("having"), node.path("qualify")))
                .toList();
        clauses.forEach(clause -> requireNoOtherBound(clause, scope));
        node.path("select_list").forEach(understood::add);
        conditions.forEach(condition -> sources.addAll(subqueries(condition.expression(), with, scope)));
        node.propertyStream()
                .filter(clause ->
                        !Set.of("cte_map", "from_table", "where_clause").contains(clause.getKey()))
                .forEach(clause -> sources.addAll(subqueries(clause.getValue(), with, scope)));
        scope.selected.clear();
        scope.select(node.path("select_list"));
        return new Result(scope.selected, sources);
    }

    private Set<String> subqueries(JsonNode expression, Map<String, Result> with, NumberScope scope) {
        Set<String> sources = new HashSet<>();
        SyntaxTree.parts(expression)
                .filter(part -> part.at("/subquery/node").isObject())
                .forEach(part -> {
                    if (part.path("subquery_type").asText().equals("EXISTS")) {
                        existing.add(part.at("/subquery/node"));
                    }
                    sources.addAll(query(part.at("/subquery/node"), with, scope).sources());
                });
        return sources;
    }

    private List<Relation> from(
            JsonNode table,
            NumberScope scope,
            Map<String, Result> with,
            List<Condition> conditions,
            Set<String> sources) {
        if (SyntaxTree.type(table).equals("JOIN")) {
            List<Relation> left = from(table.path("left"), scope, with, conditions, sources);
            List<Relation> right = from(table.path("right"), scope, with, conditions, sources);
            List<Relation> both = Stream.concat(left.stream(), right.stream()).toList();
            conditions.add(new Condition(
                    table.path("condition"),
                    switch (table.path("join_type").asText()) {
                        case "INNER", "SEMI" -> both;
                        case "LEFT", "ANTI" -> right;
                        case "RIGHT" -> left;
                        default -> List.of();
                    }));
            return both;
        }
        if (table.has("source")) {
            return from(table.get("source"), new NumberScope(scope), with, conditions, sources);
        }
        Reference reference = table.has("table_name")
                ? tables.get(table.path("query_location").asLong(-1))
                : null;
        String name = Ascii.toLowerCase(table.path("table_name").asText());
        Result result = new Result(new HashMap<>(), Set.of());
        Optional<Source> source = Optional.ofNullable(reference)
                .filter(read -> read.unit().isEmpty())
                .flatMap(read -> sourceNamed.apply(read.name()));
        if (source.isPresent()) {
            result.columns().put(RowNumbers.NAME, new Origin(source.get().uuid(), true, false));
        } else if (reference == null) {
            result = table.has("subquery")
                    ? query(table.at("/subquery/node"), with, scope)
                    : with.getOrDefault(name, result);
        }
        result = table.has("sample") ? cut(result) : result;
        sources.addAll(result.sources());
        if (!table.has("subquery")) {
            sources.addAll(subqueries(table, with, scope));
        }
        scope.relations.add(new Relation(
                scope.relations.size(),
                Ascii.toLowerCase(table.path("alias").asText(name)),
                new HashMap<>((table.has("column_name_alias") ? partial(result) : result).columns()),
                source.map(Source::columns)));
        return List.of(scope.relations.getLast());
    }

    /** Returns the sources that a condition filters by their offsets. A join of two sources needs an OR of two comparisons. */
    private Set<String> filter(JsonNode condition, List<Relation> filters, NumberScope scope) {
        Set<String> sources = new HashSet<>();
        if (SyntaxTree.type(condition).equals("CONJUNCTION_AND")) {
            condition.path("children").forEach(part -> sources.addAll(filter(part, filters, scope)));
            return sources;
        }
        List<Optional<Match>> matches = Streams.stream(
                        SyntaxTree.type(condition).equals("CONJUNCTION_OR")
                                ? condition.path("children")
                                : List.of(condition))
                .map(part -> match(part, "GREATERTHAN", "LESSTHAN", scope)
                        .filter(match -> filters.stream().anyMatch(each -> each.equals(match.relation()))))
                .toList();
        if (matches.stream().allMatch(Optional::isPresent)) {
            matches.stream().map(Optional::orElseThrow).forEach(match -> {
                understood.addAll(List.of(match.column(), match.call()));
                match.relation()
                        .change(origin -> origin.source().equals(match.source())
                                ? new Origin(origin.source(), origin.isWhole(), true)
                                : origin);
                sources.add(match.source());
            });
        }
        // The rows that were taken before may be read beside the new ones.
        match(condition, "LESSTHANOREQUALTO", "GREATERTHANOREQUALTO", scope)
                .ifPresent(old -> understood.add(old.call()));
        return sources;
    }

    private Optional<Match> match(JsonNode test, String operator, String mirrored, NumberScope scope) {
        boolean isMirrored = SyntaxTree.type(test).equals("COMPARE_" + mirrored);
        JsonNode column = test.path(isMirrored ? "right" : "left");
        JsonNode call = test.path(isMirrored ? "left" : "right");
        return scope.ownerOf(column)
                .filter(_ -> isMirrored || SyntaxTree.type(test).equals("COMPARE_" + operator))
                .flatMap(owner -> scope.originOf(column)
                        .filter(origin -> origin.isWhole() && origin.source().equals(sourceOf(call)))
                        .map(origin -> new Match(owner, origin.source(), column, call)));
    }

    private void requireNoOtherBound(JsonNode condition, NumberScope scope) {
        SyntaxTree.parts(condition).forEach(test -> latestOfEachKey(test).ifPresent(understood::add));
        NumberScope.columnsIn(condition)
                .filter(column -> !understood.contains(column))
                .forEach(column -> {
                    if (scope.originOf(column).filter(Origin::isNew).isPresent()) {
                        throw passesOver("a second condition on " + NumberScope.nameOf(column));
                    }
                    if (scope.originOf(column).isPresent()) {
                        scope.relations.forEach(relation -> relation.change(Origin::partial));
                    }
                });
    }

    /** The column of {@code n = max(n) OVER (PARTITION BY ...)}. */
    private static Optional<JsonNode> latestOfEachKey(JsonNode test) {
        JsonNode window = test.path("right");
        return Optional.of(test.path("left"))
                .filter(column -> SyntaxTree.type(test).equals("COMPARE_EQUAL")
                        && SyntaxTree.function(window).equals("max")
                        && window.has("partitions")
                        && column.path("column_names").equals(window.at("/arguments/0/expression/column_names")));
    }

    /** Empty for anything but a call of {@code consumed()}. */
    private String sourceOf(JsonNode call) {
        return ConsumedCalls.sourceIn(call)
                .flatMap(sourceNamed)
                .map(Source::uuid)
                .orElse("");
    }

    private static Result cut(Result result) {
        if (!result.sources().isEmpty()) {
            throw passesOver("a LIMIT, an OFFSET or a sample");
        }
        return partial(result);
    }

    private static Result partial(Result result) {
        return new Result(Maps.transformValues(result.columns(), Origin::partial), result.sources());
    }

    private static boolean is(JsonNode constant, String text) {
        return constant.at("/literal/text").asText().equals(text);
    }

    private static RequestException passesOver(String form) {
        return Failure.INVALID.because(
                "the offset moves past all the new rows, so %s would lose some; take them all, and rank them with row_number() if you want the latest"
                        .formatted(form));
    }
}
