package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * PostgreSQL's JDBC driver sends a date as untyped text such as {@code 2027-01-05 +02}, which DuckDB reads only with a
 * time of day. A string can look the same, so midnight is added only where such text is cast to a date or a timestamp.
 */
public final class OffsetDays {
    private static final Pattern DAY = Pattern.compile("^(\\d{4}-\\d\\d-\\d\\d) ([+-]\\d\\d(:\\d\\d){0,2})$");

    private static final Pattern DAYS_TYPE = Pattern.compile("(?i)(list )?(date|timestamp(tz| with time zone)?)");

    /** For a value that is no text, DuckDB folds it to the value itself. */
    static final String MACRO = """
            CREATE MACRO tallyhouse_midnight(value) AS CASE WHEN typeof(value) = 'VARCHAR'
                THEN cast_to_type(regexp_replace(value::VARCHAR, '%s', '\\1 00:00:00\\2'), coalesce(value, ''))
                ELSE value END""".formatted(DAY);

    static final String LIST_MACRO = """
            CREATE MACRO tallyhouse_midnights(value) AS CASE WHEN typeof(value) = 'VARCHAR[]'
                THEN cast_to_type(list_transform(value::VARCHAR[], lambda tallyhouse_day: tallyhouse_midnight(tallyhouse_day)),
                    coalesce(value, ''))
                ELSE value END""";

    private static final Traverser<JsonNode> NODES = Traverser.forTree(parent -> parent);

    private OffsetDays() {}

    public static String withMidnight(String text) {
        return DAY.matcher(text).replaceFirst("$1 00:00:00$2");
    }

    /** Spares a long INSERT the plan that {@link #mended} needs. */
    public static String constantFor(Type column, String value) {
        return hasDays(column) && value.matches("\\(*'[^']*'\\)*")
                ? replaced(value, days(value), day -> withMidnight(day.text()))
                : value;
    }

    /** A value that is about to be cast to a column's type. */
    static String valueFor(Type column, String value) {
        return hasDays(column) ? "tallyhouse_midnight((%s))".formatted(value) : value;
    }

    /**
     * @param duckDb gives the value of a query
     * @param plans gives a query's plan as it is bound
     */
    public static String mended(
            String query, UnaryOperator<String> duckDb, Function<String, Optional<JsonNode>> plans) {
        List<Token> days = days(query);
        if (days.isEmpty()) {
            return query;
        }
        Set<String> cast = castsOfText(plans.apply(replaced(query, days, OffsetDays::probe)))
                .map(each -> each.at("/children/0/value/value").asText())
                .collect(Collectors.toSet());
        String mended = replaced(query, days, day -> cast.contains(probe(day)) ? withMidnight(day.text()) : day.text());
        if (days(mended).isEmpty()) {
            return mended;
        }
        String wider = withOperandsMended(mended, duckDb, plans.apply(mended));
        return wider.equals(mended) || plans.apply(wider).isPresent() ? wider : mended;
    }

    /** The other constants may reach a cast through a subquery's column, a list or any other expression. */
    private static String withOperandsMended(String query, UnaryOperator<String> duckDb, Optional<JsonNode> plan) {
        Map<JsonNode, String> macros = castsOfText(plan)
                .collect(Collectors.toMap(
                        cast -> cast.path(Respelling.START),
                        cast -> macro(isList(cast.path("return_type"))),
                        (first, _) -> first));
        Respelling text = new Respelling(SqlTokens.of(query));
        for (JsonNode node :
                NODES.depthFirstPostOrder(References.parseTree(query, duckDb.apply(References.treeOf(query))))) {
            // An implicit cast has the place of its operand.
            JsonNode value = node.has("type_expr") ? node.path("child") : node;
            String macro = macroForCast(node).orElse(macros.get(node.path(Respelling.START)));
            if (macro != null
                    && value.path("class").asText().matches("COLUMN_REF|SUBQUERY|FUNCTION|OPERATOR|CASE")
                    && text.isAsWritten(value)) {
                text.replace(value, "%s(%s)".formatted(macro, text.operand(value)));
            }
        }
        return text.text();
    }

    /** A plan lacks the casts that it has computed already, as in FROM, and has only one copy of a group. */
    private static Optional<String> macroForCast(JsonNode node) {
        Matcher type = DAYS_TYPE.matcher(String.join(" ", node.path("type_expr").findValuesAsText("type_name")));
        return type.matches() && SyntaxTree.strings(node.path("child")).anyMatch(DAY.asMatchPredicate())
                ? Optional.of(macro(type.group(1) != null))
                : Optional.empty();
    }

    private static String macro(boolean isList) {
        return isList ? "tallyhouse_midnights" : "tallyhouse_midnight";
    }

    /** A plan's casts from text to a date or a timestamp, and between lists of those. */
    private static Stream<JsonNode> castsOfText(Optional<JsonNode> plan) {
        return Streams.stream(NODES.depthFirstPreOrder(plan.stream().toList()))
                .filter(node -> SyntaxTree.type(node).equals("OPERATOR_CAST")
                        && scalarIn(node.path("return_type")).matches("DATE|TIMESTAMP.*"))
                .filter(cast -> scalarIn(cast.at("/arguments/0")).equals("VARCHAR"));
    }

    private static boolean isList(JsonNode type) {
        return type.path("id").asText().equals("LIST");
    }

    private static String scalarIn(JsonNode type) {
        return type.at(isList(type) ? "/type_info/child_type/id" : "/id").asText();
    }

    /** A time that tells this constant from an equal one in a plan. */
    private static String probe(Token day) {
        return "0001-02-03 04:05:06.%09d".formatted(day.start());
    }

    private static boolean hasDays(Type type) {
        return type instanceof Types.DateType || type instanceof Types.TimestampType;
    }

    private static List<Token> days(String sql) {
        return SqlTokens.of(sql).rest().stream()
                .filter(token -> token.kind() == Token.Kind.STRING
                        && DAY.matcher(token.text()).matches())
                .toList();
    }

    private static String replaced(String sql, List<Token> days, Function<Token, String> spelling) {
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Token day : days) {
            text.append(sql, copied, day.start()).append(Sql.string(spelling.apply(day)));
            copied = day.end();
        }
        return text.append(sql, copied, sql.length()).toString();
    }
}
