package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Respells the values that DuckDB would round to a neighbour's type, so that they are kept whole or fail the statement. */
public final class ExactOperands {
    /** The type of number that a value is cast to. */
    public record Target(int digits, int scale) {
        /** No one type stands for both. */
        public Target and(Target other) {
            return equals(other) ? this : new Target(Numerics.DIGITS, Math.min(scale, other.scale));
        }
    }

    private static final String IS_ROUNDED = """
            CREATE MACRO tallyhouse_is_rounded(digits, decimals) AS CASE WHEN contains(digits, '.') OR contains(digits, '-') THEN
                nullif(length(rtrim(regexp_replace(digits, '[eE].*|[^0-9]', '', 'g'), '0')), 0)
                    - length(regexp_replace(digits, '[.eE].*|[^0-9]', '', 'g'))
                    - coalesce(TRY_CAST(regexp_extract(digits, '[eE]([+-]?[0-9]+)', 1) AS INTEGER), 0) > decimals
                AND TRY_CAST(trim(digits, '"') AS DOUBLE) IS NOT NULL END""";

    /** Passes a value on as it is. */
    private static final String UNROUNDED = """
            CREATE MACRO tallyhouse_unrounded(value, decimals) AS list_transform([value], lambda tallyhouse_one:
                CASE WHEN tallyhouse_is_rounded(tallyhouse_one::VARCHAR, decimals) THEN tallyhouse_fail(tallyhouse_one,
                    left(tallyhouse_one::VARCHAR, 50) || ' would be rounded to the ' || decimals
                    || ' decimals of the number that it meets; cast both to one type') ELSE tallyhouse_one END)[1]""";

    /** A text that lies between two numbers of a type compares with that type as any other number between those two does. */
    private static final String COMPARED =
            """
            CREATE MACRO tallyhouse_compared(value, decimals, target, step) AS list_transform([value], lambda tallyhouse_one:
                cast_to_type(CASE WHEN tallyhouse_is_rounded(tallyhouse_one::VARCHAR, decimals)
                    THEN %1$s + CASE WHEN tallyhouse_one::DOUBLE < %1$s THEN -step ELSE step END
                    ELSE %1$s END, step))[1]""".formatted("cast_to_type(cast_to_type(tallyhouse_no_EXPONENT(tallyhouse_one), target), step)");

    /** Marks a value that has been given room for its default. */
    private static final String WIDENED = "CREATE MACRO tallyhouse_widened(value) AS value";

    public static final List<String> MACROS = List.of(IS_ROUNDED, UNROUNDED, COMPARED, WIDENED);

    private final SharedTypes query;
    private final Respelling text;
    private final Function<JsonNode, Optional<Target>> texts;
    private final Function<JsonNode, Optional<Target>> numbers;

    /**
     * @param texts gives the type that an expression is cast to, if it is text
     * @param numbers likewise, if it is a number with more decimals than that type
     */
    public ExactOperands(
            String query,
            UnaryOperator<String> duckDb,
            Function<JsonNode, Optional<Target>> texts,
            Function<JsonNode, Optional<Target>> numbers) {
        this.query = new SharedTypes(query, duckDb);
        this.text = new Respelling(SqlTokens.of(query));
        this.texts = texts;
        this.numbers = numbers;
    }

    /** Whether this node of a syntax tree may round one of its operands. */
    public static boolean isSuspect(JsonNode node) {
        List<JsonNode> operands = compared(node).stream()
                .filter(operand -> !operand.at("/literal/kind").asText().matches("STRING|NULL_LITERAL"))
                .toList();
        return (operands.size() > 1 && operands.stream().anyMatch(ExactOperands::mayBeText))
                || !assigned(node).isEmpty()
                || SyntaxTree.type(node).equals("RECURSIVE_CTE_NODE");
    }

    /** @param withCopies whether equal expressions are changed too, as GROUP BY needs */
    public String respelled(boolean withCopies) {
        IdentityHashMap<JsonNode, String> forms = new IdentityHashMap<>();
        for (JsonNode node : query.nodes()) {
            for (JsonNode operand : compared(node)) {
                asText(operand)
                        .ifPresent(target -> forms.put(
                                operand,
                                target.digits() < Numerics.DIGITS && !isUsedAgain(operand, node)
                                        ? asNumber(target)
                                        : unrounded(target)));
            }
            assigned(node).forEach(value -> keepWhole(value, node, forms));
        }
        if (withCopies) {
            addCopies(forms);
        }
        forms.keySet().removeIf(value -> SyntaxTree.function(value).matches("tallyhouse_(unrounded|widened)"));
        return query.respelled(forms);
    }

    private void keepWhole(JsonNode value, JsonNode node, IdentityHashMap<JsonNode, String> forms) {
        if (hasDefault(node) && numbers.apply(value).isPresent()) {
            forms.put(
                    SyntaxTree.arguments(node).getFirst(),
                    "tallyhouse_widened(CASE WHEN true THEN %s ELSE "
                            + text.operand(value).replace("%", "%%") + " END)");
        } else {
            asText(value).or(() -> numbers.apply(value)).ifPresent(target -> forms.put(value, unrounded(target)));
        }
    }

    private void addCopies(IdentityHashMap<JsonNode, String> forms) {
        IdentityHashMap<JsonNode, List<?>> spellings = new IdentityHashMap<>();
        for (JsonNode node : query.nodes()) {
            List<JsonNode> operands = compared(node);
            if (operands.stream().allMatch(operand -> operand.findValue(Respelling.LENGTH) != null)) {
                String spelling = SharedTypes.spelling(operands, text);
                for (int at = 0; at < operands.size(); at++) {
                    spellings.put(operands.get(at), List.of(SyntaxTree.type(node), spelling, at));
                }
            }
        }
        Map<List<?>, String> shared = new HashMap<>();
        spellings.forEach((operand, spelling) -> shared.computeIfAbsent(spelling, _ -> forms.get(operand)));
        spellings.forEach((operand, spelling) -> forms.computeIfAbsent(operand, _ -> shared.get(spelling)));
    }

    private Optional<Target> asText(JsonNode operand) {
        return texts.apply(operand).filter(_ -> mayBeText(operand));
    }

    private static String unrounded(Target target) {
        return "tallyhouse_unrounded(%s, " + target.scale() + ")";
    }

    /** Only a cast to an integer reads a text such as 0x10. */
    private static String asNumber(Target target) {
        return "tallyhouse_compared(%%s, %d, NULL::%s, %s::DECIMAL(%d, %d))"
                .formatted(
                        target.scale(),
                        target.scale() == 0 && target.digits() < 20
                                ? "BIGINT"
                                : "DECIMAL(%d, %d)".formatted(target.digits(), target.scale()),
                        BigDecimal.valueOf(1, target.scale() + 1).toPlainString(),
                        target.digits() + 1,
                        target.scale() + 1);
    }

    /** The operand of a CASE may also meet a text, and that of nullif is its result. */
    private static boolean isUsedAgain(JsonNode operand, JsonNode test) {
        return operand.equals(compared(test).getFirst()) && (test.has("arguments") || !test.has(Respelling.START));
    }

    private static boolean mayBeText(JsonNode operand) {
        return !operand.has("literal")
                && !operand.at("/type_expr/type_name").asText().matches("(?i).*int.*|dec.*|numeric|double|date|time.*")
                && !SyntaxTree.function(operand).matches("[-+*/%]+|sum|avg|count(_star)?");
    }

    private static List<JsonNode> compared(JsonNode node) {
        return switch (SyntaxTree.type(node)) {
            case "COMPARE_IN", "COMPARE_NOT_IN" -> ImmutableList.copyOf(node.path("children"));
            case "COMPARE_BETWEEN" -> List.of(node.path("input"), node.path("lower"), node.path("upper"));
            case String type when type.startsWith("COMPARE_") -> List.of(node.path("left"), node.path("right"));
            default -> SyntaxTree.function(node).equals("nullif") ? SyntaxTree.arguments(node) : List.of();
        };
    }

    /** The values that take the type of another, which they have no say in. */
    private static List<JsonNode> assigned(JsonNode node) {
        if (SyntaxTree.type(node).equals("RECURSIVE_CTE_NODE")) {
            return ImmutableList.copyOf(node.at("/right/select_list"));
        }
        return hasDefault(node) ? List.of(SyntaxTree.arguments(node).getLast()) : List.of();
    }

    private static boolean hasDefault(JsonNode call) {
        return call.path("arguments").size() == 3 && SyntaxTree.function(call).matches("lag|lead");
    }
}
