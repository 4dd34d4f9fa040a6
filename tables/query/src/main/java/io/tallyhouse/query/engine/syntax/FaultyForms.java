package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Respells the forms that the pinned DuckDB answers wrongly. See journal/bugs/sql-inherits-duckdbs-wrong-answers.md. */
public final class FaultyForms {
    /** The functions that draw random numbers. */
    public static final List<String> DRAWS = List.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    private static final Pattern INFINITY = Pattern.compile("(?i)\\s*[+-]?inf(inity)?\\s*");

    private final Respelling text;
    private final RowComparisons rows;
    private final Numerics numerics;
    private final FaultyCalls calls;
    private final CutCollations collations;
    private final Samples samples;
    private final Set<String> aliases;
    private final Set<String> keys;
    private final UnaryOperator<String> duckDb;

    private FaultyForms(SqlTokens query, JsonNode tree, UnaryOperator<String> duckDb) {
        this.text = new Respelling(query);
        this.rows = new RowComparisons(text);
        this.numerics = new Numerics(text, tree);
        this.calls = new FaultyCalls(text, tree);
        this.collations = new CutCollations(text, tree);
        this.samples = new Samples(text, query);
        this.aliases =
                tree.findValuesAsText("alias").stream().map(Ascii::toLowerCase).collect(Collectors.toSet());
        this.keys = Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree))
                .filter(node -> node.has("children"))
                .flatMap(node -> subscriptOf(node, "STRING").stream())
                .collect(Collectors.toSet());
        this.duckDb = duckDb;
    }

    /**
     * The query's own text, if it has no such form.
     *
     * @param duckDb gives the value of a query
     */
    public static String respelled(SqlTokens query, JsonNode tree, UnaryOperator<String> duckDb) {
        FaultyForms forms = new FaultyForms(query, tree, duckDb);
        Traverser.<JsonNode>forTree(parent -> parent).depthFirstPostOrder(tree).forEach(forms::respell);
        String respelled = forms.text.text();
        if (!respelled.equals(query.source())) {
            GroupSpellings.requireSameGroups(tree, respelled, duckDb);
        }
        return respelled;
    }

    private void respell(JsonNode node) {
        if (!node.isObject()) {
            return;
        }
        RefusedForms.check(node, text);
        JsonArrows.refuseOthers(node, text);
        if (node.has("group_sets")) {
            GroupSpellings.respell(node, text);
        }
        JoinBarriers.respell(node, text);
        samples.respell(node);
        calls.guardUnnests(node);
        calls.addPartsInOrder(node);
        SyntaxTree.arguments(node).forEach(this::keepBignumOutOfPlan);
        if (node.has("select_list")) {
            Stream.of("where_clause", "having", "qualify").map(node::path).forEach(this::hideTestsOfDraws);
        }
        collations.guardSortKeys(node);
        keepNames(node, text, duckDb);
        if (text.isAsWritten(node)) {
            collations.guard(node);
            rows.respell(node);
            heedNullsInList(node);
            hideTestOfInfiniteDate(node);
            drawOperandOnce(node);
            ZoneMinutes.respell(node, text);
            calls.respell(node);
            JsonTexts.respellChain(node, text);
            numerics.respell(node);
            TextCasts.respell(node, text);
            TimeCasts.respell(node, text, duckDb);
            mendCast(node);
            tellIndexFromKey(node);
        }
    }

    private void mendCast(JsonNode cast) {
        String type = cast.at("/type_expr/type_name").asText();
        JsonNode value = cast.path("child");
        if (value.has("literal")) {
            return;
        }
        if (cast.path("try_cast").asBoolean()) {
            if (type.matches("(?i)timestamp.*|datetime") && value.findValue("column_names") != null) {
                // A comparison would drop the cast, and with it the NULL for a date that is out of range.
                text.replace(cast, "([%s][1])".formatted(text.operand(cast)));
            }
        } else if (type.equalsIgnoreCase("JSON")) {
            text.replace(cast, "tallyhouse_as_json%s(%s)".formatted(TextCasts.suffixFor(value), text.operand(value)));
        }
    }

    /** DuckDB computes a call's constant arguments as it binds, and a plan with a BIGNUM constant has no form in JSON. */
    private void keepBignumOutOfPlan(JsonNode argument) {
        JsonNode value = argument.path("child");
        if (argument.at("/type_expr/type_name").asText().matches("(?i)bignum|varint")
                && value.has("literal")
                && text.isAsWritten(value)
                && !text.follows(value, "BIGNUM")) {
            text.replace(value, "(SELECT %s)".formatted(text.operand(value)));
        }
    }

    /** In a plan, {@code json[0]} looks like the faulty {@code json['0']}, unless its index is computed. */
    private void tellIndexFromKey(JsonNode subscript) {
        if (subscriptOf(subscript, "INTEGER").filter(keys::contains).isPresent()) {
            text.replace(subscript.at("/children/1"), "0 + " + text.operand(subscript.at("/children/1")));
        }
    }

    private static Optional<String> subscriptOf(JsonNode node, String kind) {
        return Optional.of(node.at("/children/1/literal"))
                .filter(literal -> SyntaxTree.type(node).equals("ARRAY_EXTRACT")
                        && literal.path("kind").asText().equals(kind))
                .map(literal -> literal.path("text").asText());
    }

    /** Gives the changed columns of a SELECT or a PIVOT the names that they had. */
    static void keepNames(JsonNode node, Respelling text, UnaryOperator<String> duckDb) {
        node.path("select_list")
                .forEach(item -> formerName(item, text, duckDb).ifPresent(name -> text.alias(item, name)));
        if (node.path("aggregates").size() > 1) {
            node.path("aggregates")
                    .forEach(each -> formerName(each, text, duckDb)
                            .ifPresent(name -> text.replace(each, text.operand(each) + " AS " + name)));
        }
    }

    /** A column with no alias is named after its expression, and a view or a program may read it by that name. */
    static Optional<String> formerName(JsonNode item, Respelling text, UnaryOperator<String> duckDb) {
        if (item.has("alias")
                || !(text.hasChanged(item)
                        || item.findValuesAsText("function_name").contains(ListTests.ELEMENTS))
                || SyntaxTree.parts(item).anyMatch(part -> SyntaxTree.type(part).equals("STAR"))) {
            return Optional.empty();
        }
        if (item.has("column_names")) {
            return Optional.of(Sql.name(
                    item.path("column_names").valueStream().toList().getLast().asText()));
        }
        JsonNode written = item.deepCopy();
        for (JsonNode part : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPostOrder(written)) {
            if (SyntaxTree.function(part.path("expression")).equals(ListTests.ELEMENTS)) {
                ((ObjectNode) part).set("expression", part.at("/expression/arguments/0/expression"));
            }
        }
        String printed = duckDb.apply("SELECT json_deserialize_sql(%s)".formatted(Sql.string("""
            {"statements": [{"node": {"type": "SELECT_NODE", "cte_map": {}, "select_list": [%s],
                "from_table": {"type": "EMPTY"}, "aggregate_handling": "STANDARD_HANDLING"}}]}""".formatted(written))));
        return Optional.of(
                Sql.name(printed.substring("SELECT ".length()).replace("\"system\".main.numeric", "DECIMAL")));
    }

    /** DuckDB computes the operand of a CASE anew for each WHEN. */
    private void drawOperandOnce(JsonNode choice) {
        JsonNode operand = choice.at("/case_checks/0/when_expr/left");
        if (operand.equals(choice.at("/case_checks/1/when_expr/left")) && SyntaxTree.draws(operand)) {
            String drawn = text.operand(operand);
            text.replace(operand, "tallyhouse_drawn");
            text.replace(
                    choice,
                    "list_transform([%s], lambda tallyhouse_drawn: %s)[1]".formatted(drawn, text.operand(choice)));
        }
    }

    /** DuckDB reads {@code x IN [1, NULL]} as a call of {@code contains}, which passes over the NULL. */
    private void heedNullsInList(JsonNode call) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (!SyntaxTree.function(call).equals("contains") || arguments.size() != 2) {
            return;
        }
        JsonNode list = SyntaxTree.withoutCasts(arguments.getFirst());
        Iterable<JsonNode> items = SyntaxTree.function(list).equals("list_value")
                ? SyntaxTree.arguments(list)
                : SyntaxTree.type(list).equals("ARRAY_CONSTRUCTOR") ? list.path("children") : List.of();
        if (Streams.stream(items).anyMatch(SyntaxTree::mayBeNull) && text.follows(arguments.getFirst(), "IN")) {
            text.replaceTest(
                    call,
                    "(%s = ANY(%s))".formatted(text.operand(arguments.get(1)), text.operand(arguments.getFirst())));
        }
    }

    /** DuckDB turns {@code t::DATE = 'infinity'} into an AND of one term, which it then loses under an OR. */
    private void hideTestOfInfiniteDate(JsonNode test) {
        if (SyntaxTree.type(test).matches("COMPARE_(NOT)?EQUAL")
                && SyntaxTree.parts(test)
                        .anyMatch(part -> INFINITY.matcher(
                                        part.at("/literal/text").asText())
                                .matches())
                && SyntaxTree.parts(test)
                        .anyMatch(part -> part.path("child").has("column_names")
                                || aliases.contains(Ascii.toLowerCase(
                                        part.at("/column_names/0").asText())))) {
            hide(test);
        }
    }

    /** DuckDB's rules for tests leave an operand alone. */
    private void hide(JsonNode test) {
        text.replace(test, "(%s > false)".formatted(text.operand(test)));
    }

    /** From {@code x = draw}, DuckDB derives more tests, and each draws again. */
    private void hideTestsOfDraws(JsonNode test) {
        switch (test.path("type").asText()) {
            case "CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_NOT" ->
                test.path("children").forEach(this::hideTestsOfDraws);
            case "COMPARE_EQUAL", "COMPARE_NOTEQUAL" -> hideIfItDraws(test);
            default -> {}
        }
    }

    private void hideIfItDraws(JsonNode test) {
        if (SyntaxTree.draws(test)) {
            hide(test);
        }
    }
}
