package io.tallyhouse.query.engine.sandbox;

import java.util.List;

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

    /** The settings keep the meaning that stored views were written with. */
    static final List<String> SCRIPT = List.of(
            "SET GLOBAL TimeZone = 'UTC'",
            "SET GLOBAL lambda_syntax = 'ENABLE_SINGLE_ARROW'",
            "SET GLOBAL error_on_division_by_zero = false",
            "SET GLOBAL regex_match_operator_semantics = 'full'",
            "SET GLOBAL legacy_disable_null_type = true",
            Optimizers.without(),
            TRUNCATION.formatted("date_trunc"),
            TRUNCATION.formatted("datetrunc"));

    private Dialect() {}
}
