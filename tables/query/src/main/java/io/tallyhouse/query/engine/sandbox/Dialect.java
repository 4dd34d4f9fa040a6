package io.tallyhouse.query.engine.sandbox;

import com.google.common.collect.Streams;
import io.tallyhouse.query.engine.child.DrawNumbers;
import io.tallyhouse.query.engine.syntax.FaultyForms;
import java.util.List;
import java.util.stream.Stream;

/** Settles what a tenant's SQL means, whatever DuckDB's defaults are. */
final class Dialect {
    /**
     * To compare {@code date_trunc('hour', day)} with a constant, DuckDB turns it into a range of days, which is empty. That
     * rule has no switch of its own, so it is given the unit {@code day}, which for a date means the same.
     */
    private static final String TRUNCATION = """
            CREATE MACRO %s(part, value) AS system.main.date_trunc(part, value),
            (part, value DATE) AS system.main.date_trunc(
                CASE WHEN hour(system.main.date_trunc(part, TIMESTAMP '2000-01-01 01:00:00')) = 1 THEN 'day' ELSE part END,
                value)""";

    /**
     * DuckDB turns a simple pattern into a LIKE, and anchors it by mistake at an end that has an empty part. Only a group that
     * does not capture makes such a part. With a capturing group before it, the pattern means the same and is left alone.
     */
    private static final String MATCHING = """
            CREATE MACRO regexp_matches(string, regex) AS system.main.regexp_matches(string, CASE WHEN %1$s),
            (string, regex, options) AS system.main.regexp_matches(
                string, CASE WHEN options NOT LIKE '%%l%%' AND %1$s, options)""".formatted("""
            regex LIKE '%(?%' AND regex NOT SIMILAR TO '(?s)([*+?]|[{][0-9]+,?[0-9]*[}]).*'
            THEN '()' || regex ELSE regex END""");

    /** The settings keep the meaning that stored views were written with. */
    private static final List<String> SETTINGS = List.of(
            "SET GLOBAL TimeZone = 'UTC'",
            "SET GLOBAL lambda_syntax = 'ENABLE_SINGLE_ARROW'",
            "SET GLOBAL error_on_division_by_zero = false",
            "SET GLOBAL regex_match_operator_semantics = 'full'",
            "SET GLOBAL legacy_disable_null_type = true",
            Optimizers.without());

    static final List<String> SCRIPT = Streams.concat(
                    SETTINGS.stream(),
                    Stream.of("date_trunc", "datetrunc").map(TRUNCATION::formatted),
                    FaultyForms.DRAWS.stream().map(Dialect::draw),
                    Stream.of(MATCHING))
            .toList();

    private Dialect() {}

    /** DuckDB takes two equal tests for one, even if they draw random numbers. No two calls of this macro are equal. */
    private static String draw(String function) {
        String number = DrawNumbers.NAME + "()";
        return "CREATE MACRO %1$s() AS coalesce(system.main.%1$s(), %2$s)"
                .formatted(function, function.equals("random") ? number : "md5(" + number + "::VARCHAR)::UUID");
    }
}
