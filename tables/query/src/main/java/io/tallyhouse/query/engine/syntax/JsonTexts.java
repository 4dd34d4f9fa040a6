package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import io.tallyhouse.query.engine.syntax.ValueType.Kind;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where text is wanted, JSON is read as {@code ->>} gives it. DuckDB would pass on a string's quotes and escapes. A
 * written cast keeps them, as in DuckDB and PostgreSQL. See journal/bugs/json-string-keeps-its-quotes.md.
 */
public final class JsonTexts {
    private static final String FOR_COLUMN = "tallyhouse_for_text";

    /** The last keeps its operand's type, and so needs no probe. */
    static final List<String> MACROS = List.of(
            "CREATE MACRO %s(value) AS value".formatted(FOR_COLUMN),
            "CREATE MACRO tallyhouse_as_text(value) AS tallyhouse_unquoted(nullif(value::VARCHAR, 'null'))",
            """
            CREATE MACRO tallyhouse_textual(value) AS CASE WHEN typeof(value) = 'JSON'
                THEN cast_to_type(tallyhouse_json(tallyhouse_as_text(value)), value) ELSE value END""");

    private static final Pattern CONSTANT = Pattern.compile("(?i)\\(?(?:null|'[^']*+'(?:'[^']*+')*+)(?:::\\w+)?\\)?");

    /** Tests of text are patterns or comparisons, and have their own rules. */
    private static final Pattern FUNCTION = Pattern.compile(String.join(
            "|",
            FOR_COLUMN,
            "\\|\\||concat(_ws)?|format|printf|string_agg|group_concat|listagg|lower|upper|[lu]case|[lr]?trim|[lr]pad",
            "(left|right|substring|length)(_grapheme)?|substr|len|strlen|(bit|char|character)_length|ascii|ord|unicode",
            "instr|strpos|position|overlay|repeat|replace|reverse|translate|strip_accents|nfc_normalize|icu_sort_key",
            "split(_part)?|str(ing)?_split(_regex)?|string_to_array|regexp_(escape|extract(_all)?|replace|split_to_.*)",
            "(damerau_)?levenshtein|editdist3|hamming|mismatches|jaccard|jaro(_winkler)?_similarity",
            "md5(_number.*)?|sha1|sha256|(to_|from_|un)?hex|(un)?bin|(to|from)_binary|from_base64|encode|url_(en|de)code",
            "parse_(dirname|dirpath|filename|path|formatted_bytes)|path_join|(try_)?strptime|timezone"));

    private static final Pattern JOINS_A_LIST =
            Pattern.compile("array_to_string(_comma_default)?|list_string_agg|concat_ws");
    private static final Pattern JOINS_ROWS = Pattern.compile("(?i)string_agg|group_concat|listagg");

    /** Whoever makes JSON on the spot wants it spelt as JSON. */
    private static final Pattern MAKES_JSON =
            Pattern.compile("json(_quote|_pretty)?|((row|array)_)?to_json|tallyhouse_(as_json(_once)?|textual)");

    private JsonTexts() {}

    public static String textOf(String json) {
        return "tallyhouse_as_text(" + json + ")";
    }

    /** Tells our cast to a text column's type from a written one. Constants go bare, to keep a long VALUES short. */
    public static String forColumn(String value) {
        return CONSTANT.matcher(value).matches() ? value : "%s((%s))".formatted(FOR_COLUMN, value);
    }

    /** One for each operand of a call that is taken as text. */
    static Stream<Meeting> in(JsonNode node) {
        List<JsonNode> values = FUNCTION.matcher(SyntaxTree.function(node)).matches() || joinsAList(node)
                ? SyntaxTree.arguments(node)
                : List.of();
        return values.stream()
                .filter(value -> mayBeRead(value) || (joinsAList(node) && isCastToJsonParts(value)))
                .map(value -> new Meeting(Form.TEXT, node, List.of(new Operand(Role.VALUE, value))));
    }

    static List<UnaryOperator<String>> forms(Meeting use, ValueType type) {
        if (type.kind() == Kind.JSON) {
            return List.of(JsonTexts::textOf);
        }
        return type.element().kind() == Kind.JSON && joinsAList(use.node()) ? List.of(JsonTexts::textsOf) : List.of();
    }

    /** A DISTINCT aggregate can sort only by its own argument, so that must stay JSON until it is sorted. */
    static boolean joinsAfterSorting(Meeting use, ValueType type) {
        return use.form() == Form.TEXT
                && type.kind() == Kind.JSON
                && JOINS_ROWS.matcher(SyntaxTree.function(use.node())).matches()
                && use.node().path("distinct").asBoolean()
                && !use.node().at("/order_bys/orders").isEmpty()
                && use.operands()
                        .getFirst()
                        .node()
                        .equals(SyntaxTree.arguments(use.node()).getFirst());
    }

    static void joinAfterSorting(JsonNode call, Respelling text) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        String separator = arguments.size() > 1 ? text.operand(arguments.get(1)) : "','";
        arguments.stream().skip(1).forEach(given -> text.replace(given, "','"));
        String sorted = "('[' || %s || ']')::JSON::JSON[]".formatted(text.operand(call));
        text.replace(call, "list_aggregate(%s, 'string_agg', %s)".formatted(textsOf(sorted), separator));
    }

    /** In the tree, the operand of {@code plan.upper()} is no expression, but the function's schema. */
    static void respellChain(JsonNode call, Respelling text) {
        String function = SyntaxTree.function(call);
        if (!call.path("schema").asText("main").equalsIgnoreCase("main")
                && FUNCTION.matcher(function).matches()) {
            text.replace(call, text.callOf(call, "tallyhouse_textual()." + function, 0));
        }
    }

    private static String textsOf(String list) {
        return "list_transform(%s, lambda tallyhouse_item: %s)".formatted(list, textOf("tallyhouse_item"));
    }

    private static boolean joinsAList(JsonNode call) {
        String function = SyntaxTree.function(call);
        return JOINS_A_LIST.matcher(function).matches()
                || (Meeting.LIST_AGGREGATE.matcher(function).matches()
                        && JOINS_ROWS
                                .matcher(call.at("/arguments/1/expression/literal/text")
                                        .asText())
                                .matches());
    }

    /** {@code tags::JSON[]} is the usual way to an array's elements. */
    private static boolean isCastToJsonParts(JsonNode value) {
        return !value.at("/type_expr/type_name").asText().equalsIgnoreCase("JSON")
                && value.path("type_expr").findValuesAsText("type_name").stream()
                        .anyMatch("JSON"::equalsIgnoreCase);
    }

    private static boolean mayBeRead(JsonNode value) {
        String function = SyntaxTree.function(value);
        return !value.has("type_expr")
                && !MAKES_JSON.matcher(function).matches()
                && !FUNCTION.matcher(function).matches();
    }
}
