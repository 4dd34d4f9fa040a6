package io.tallyhouse.query.engine.sandbox;

import com.google.common.collect.Streams;
import io.tallyhouse.query.engine.child.DrawNumbers;
import io.tallyhouse.query.engine.child.StrayFields;
import io.tallyhouse.query.engine.syntax.CutCollations;
import io.tallyhouse.query.engine.syntax.ExactOperands;
import io.tallyhouse.query.engine.syntax.FaultyCalls;
import io.tallyhouse.query.engine.syntax.FaultyForms;
import io.tallyhouse.query.engine.syntax.ListTests;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.TextCasts;
import io.tallyhouse.query.engine.syntax.ZoneMinutes;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Settles what a tenant's SQL means, whatever DuckDB's defaults are. */
final class Dialect {
    private static final List<String> TRUNCATIONS = List.of("date_trunc", "datetrunc");
    private static final String IS_UNDER_A_DAY =
            "hour(system.main.date_trunc(part, TIMESTAMP '2000-01-01 01:00:00')) = 1";

    /**
     * To compare {@code date_trunc('hour', day)} with a constant, DuckDB turns it into a range of days, which is empty. That
     * rule has no switch of its own, so it is given the unit {@code day}, which for a date means the same. An overload for
     * dates would also be chosen for the result of {@code unnest}, whatever its type.
     */
    private static final String TRUNCATION =
            "system.main.date_trunc(CASE WHEN typeof(value) = 'DATE' AND %s THEN 'day' ELSE part END, value)"
                    .formatted(IS_UNDER_A_DAY);

    /**
     * DuckDB puts a time of a repeated hour into that hour's second run, so the change of offset is taken back. Its rule for
     * comparisons is wrong around any such change, and does not see into a list.
     */
    private static final String LOCAL_TRUNCATION = """
            CASE WHEN typeof(value) <> 'TIMESTAMP WITH TIME ZONE' THEN %s
            WHEN %s THEN list_transform([{unit: part, instant: value}], lambda given:
                system.main.date_trunc(given['unit'], given['instant']) - to_seconds(coalesce(
                    date_part('timezone', given['instant']::TIMESTAMPTZ)
                    - date_part('timezone', system.main.date_trunc(given['unit'], given['instant']::TIMESTAMPTZ)), 0)))[1]
            ELSE [system.main.date_trunc(part, value)][1] END""".formatted(TRUNCATION, IS_UNDER_A_DAY);

    /** DuckDB counts one day too few from a day whose midnight the clocks skipped. */
    private static final String LOCAL_DIFFERENCE = """
            CREATE OR REPLACE MACRO %s(part, since, until) AS CASE
                WHEN 'TIMESTAMP WITH TIME ZONE' IN (typeof(since), typeof(until)) AND lower(part) SIMILAR TO 'd|days?|w|weeks?'
                THEN system.main.date_diff(part, since::TIMESTAMPTZ::DATE, until::TIMESTAMPTZ::DATE)
                ELSE system.main.date_diff(part, since, until) END""";

    /** The slice makes a list of an array, whose fixed length one NULL would not have. */
    private static final String ELEMENTS =
            "CREATE MACRO %s(items) AS coalesce(items[:], [NULL])".formatted(ListTests.ELEMENTS);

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

    /** Beyond a list's end, these give a NULL struct whose fields are another element's. A copy has none. */
    private static final String SELECTION = """
            CREATE MACRO %1$s(items, wanted) AS
                list_transform(system.main.%1$s(items, wanted), lambda tallyhouse_each: coalesce(tallyhouse_each, NULL))""";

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
                    truncations(TRUNCATION),
                    FaultyForms.DRAWS.stream().map(Dialect::draw),
                    Stream.of(GuardFailures.MACRO, CutCollations.MACRO),
                    TextCasts.MACROS.stream(),
                    ZoneMinutes.macros().stream(),
                    FaultyCalls.MACROS.stream(),
                    Numerics.MACROS.stream(),
                    ExactOperands.MACROS.stream(),
                    MendedFunctions.MACROS.stream(),
                    Stream.of("list_select", "array_select", "list_where", "array_where")
                            .map(SELECTION::formatted),
                    Stream.of(MATCHING, ELEMENTS, StrayFields.MACRO))
            .toList();

    private Dialect() {}

    /** For one statement in a zone other than UTC. It is undone with that statement's connection and transaction. */
    static List<String> inTimeZone(String zone) {
        return Streams.concat(
                        Stream.of("SET SESSION TimeZone = " + Sql.string(zone)),
                        truncations(LOCAL_TRUNCATION),
                        Stream.of("date_diff", "datediff").map(LOCAL_DIFFERENCE::formatted))
                .toList();
    }

    /** For one statement, in place of the functions with which DuckDB reads this machine's clock. */
    static List<String> at(Instant now) {
        return """
                now() AS TIMESTAMPTZ '%s'
                get_current_timestamp() AS now()
                transaction_timestamp() AS now()
                current_localtimestamp() AS now()::TIMESTAMP
                current_localtime() AS now()::TIMESTAMP::TIME
                get_current_time() AS now()::TIMETZ
                "current_date"() AS now()::DATE
                today() AS now()::DATE
                age(since) AS system.main.age(now()::DATE, since), (until, since) AS system.main.age(until, since)""".formatted(now).lines().map("CREATE MACRO "::concat).toList();
    }

    private static Stream<String> truncations(String body) {
        return TRUNCATIONS.stream().map(name -> "CREATE OR REPLACE MACRO %s(part, value) AS %s".formatted(name, body));
    }

    /** DuckDB takes two equal tests for one, even if they draw random numbers. No two calls of this macro are equal. */
    private static String draw(String function) {
        String number = DrawNumbers.NAME + "()";
        return "CREATE MACRO %1$s() AS coalesce(system.main.%1$s(), %2$s)"
                .formatted(function, function.equals("random") ? number : "md5(" + number + "::VARCHAR)::UUID");
    }
}
