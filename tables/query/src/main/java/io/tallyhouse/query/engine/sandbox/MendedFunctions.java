package io.tallyhouse.query.engine.sandbox;

import java.util.List;

/** Macros that stand in for functions and casts which DuckDB gets wrong for some values. */
final class MendedFunctions {
    /** DuckDB's division rounds the months before the year 1 the wrong way. */
    private static final String QUARTERS = """
            CREATE MACRO tallyhouse_quarters(part, since, until) AS CASE WHEN year(%1$s) < 1 OR year(%2$s) < 1
                THEN 4 * (year(%2$s) - year(%1$s)) + quarter(%2$s) - quarter(%1$s)
                ELSE date_diff(part, since, until) END""".formatted("TRY_CAST(since AS DATE)", "TRY_CAST(until AS DATE)");

    /** DuckDB's cast of a list of JSON writes a NULL in capitals. */
    private static final String JSON =
            "CREATE MACRO tallyhouse_as_json(value) AS CASE WHEN typeof(value) = 'JSON[]' THEN to_json(value) ELSE value::JSON END";

    private static final String JSON_ONCE =
            "CREATE MACRO tallyhouse_as_json_once(value) AS list_transform([value], lambda tallyhouse_one: tallyhouse_as_json(tallyhouse_one))[1]";

    /** DuckDB stops at a NUL. */
    private static final String PAST_NULS = """
            CREATE MACRO %1$s(string) AS CASE WHEN contains(string, chr(0)) THEN array_to_string(
                list_transform(string_split(string, chr(0)), lambda tallyhouse_each: system.main.%1$s(tallyhouse_each)), chr(0))
                ELSE system.main.%1$s(string) END""";

    /** DuckDB gives the distance of the version's hexadecimal digit from the character 0, which for a is 49. */
    private static final String UUID_VERSION =
            "CREATE MACRO uuid_extract_version(id) AS system.main.uuid_extract_version(id) % 39";

    static final List<String> MACROS = List.of(
            QUARTERS,
            realDay("strptime", ""),
            realDay("try_strptime", "try"),
            JSON,
            JSON_ONCE,
            PAST_NULS.formatted("strip_accents"),
            PAST_NULS.formatted("nfc_normalize"),
            UUID_VERSION);

    private MendedFunctions() {}

    /** With a zone, DuckDB takes 30 February for a day in March. The distance from the month's first tells which day was written. */
    private static String realDay(String function, String attempt) {
        return """
            CREATE MACRO tallyhouse_%1$s(string, formats, dayless) AS list_transform(
                list_transform([string::VARCHAR], lambda tallyhouse_text: {parsed: %1$s(tallyhouse_text, formats),
                    first_day: epoch(try_strptime(tallyhouse_text, dayless)::TIMESTAMPTZ)}),
                lambda tallyhouse_read: CASE WHEN coalesce(%2$s, 0) NOT BETWEEN 29 AND 31 THEN tallyhouse_read['parsed']
                    WHEN %4$s(make_date(year(%3$s), month(%3$s), %2$s)) IS NOT NULL THEN tallyhouse_read['parsed'] END)[1]""".formatted(
                        function,
                        "((epoch(tallyhouse_read['parsed']::TIMESTAMPTZ) - tallyhouse_read['first_day']) / 86400 + 1)::BIGINT",
                        "to_timestamp(tallyhouse_read['first_day'] + 10 * 86400)",
                        attempt);
    }
}
