package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import java.math.BigDecimal;
import java.util.List;

/** Makes JSON of a text that is chosen beside JSON, as in {@code coalesce}. DuckDB would fail unless it is JSON already. */
final class JsonChoices {
    /** As a number, the version 1.10 would equal 1.1. */
    static final String MACRO = """
            CREATE MACRO tallyhouse_to_json(string) AS CASE WHEN json_valid(string) AND NOT regexp_matches(string, '^\\s*[-0-9]')
                THEN TRY_CAST(string AS JSON) ELSE to_json(string) END""";

    private final List<String> quotedNumbers;

    JsonChoices(JsonNode tree) {
        this.quotedNumbers = tree.findValues("literal").stream()
                .filter(literal -> literal.path("kind").asText().equals("STRING"))
                .map(literal -> literal.path("text").asText())
                .filter(PostgresConstants.NUMBER.asMatchPredicate())
                .distinct()
                .toList();
    }

    String asJson(Operand operand, String value) {
        return (operand.string().filter(this::meansANumber).isPresent()
                        ? "CAST(%s AS JSON)"
                        : "tallyhouse_to_json(%s::VARCHAR)")
                .formatted(value);
    }

    /** A default such as {@code '0'} must sort among the numbers, unless its spelling matters. */
    private boolean meansANumber(String constant) {
        return constant.matches("-?(0|[1-9]\\d{0,37})(\\.\\d{0,37}[1-9])?|0\\.0{1,37}")
                && quotedNumbers.stream()
                        .noneMatch(other -> !other.equals(constant)
                                && new BigDecimal(other).compareTo(new BigDecimal(constant)) == 0);
    }
}
