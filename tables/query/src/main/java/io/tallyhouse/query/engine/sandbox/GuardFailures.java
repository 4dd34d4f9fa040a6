package io.tallyhouse.query.engine.sandbox;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a macro fails its statement. DuckDB's {@code error} is volatile, which bars an expression from windows, and {@code try}
 * turns a failed cast into NULL. An unknown time zone has neither drawback, so the reason is passed as one.
 */
final class GuardFailures {
    static final String MACRO = """
            CREATE MACRO tallyhouse_fail(value, reason) AS CASE WHEN
                system.main.timezone('<<' || reason || left(value::VARCHAR, 0) || '>>', TIMESTAMP 'epoch') IS NULL THEN value END""";

    private static final Pattern REASON = Pattern.compile("Unknown TimeZone '<<(.*?)>>'");

    private GuardFailures() {}

    /** The macro's reason, if DuckDB's message has one. */
    static String plain(String message) {
        Matcher reason = REASON.matcher(message);
        return reason.find() ? "Invalid Input Error: " + reason.group(1) : message;
    }
}
