package io.tallyhouse.postgres.wire;

import io.tallyhouse.model.RequestException;
import java.util.Map;
import java.util.regex.Pattern;

/** The SQLSTATE codes that this port sends, under PostgreSQL's names for them. */
public enum SqlState {
    WARNING("01000"),
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    DATA_EXCEPTION("22000"),
    NUMERIC_VALUE_OUT_OF_RANGE("22003"),
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    INVALID_PARAMETER_VALUE("22023"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    INVALID_BINARY_REPRESENTATION("22P03"),
    BAD_COPY_FILE_FORMAT("22P04"),
    INVALID_TRANSACTION_STATE("25000"),
    ACTIVE_SQL_TRANSACTION("25001"),
    READ_ONLY_SQL_TRANSACTION("25006"),
    NO_ACTIVE_SQL_TRANSACTION("25P01"),
    IN_FAILED_SQL_TRANSACTION("25P02"),
    INVALID_SQL_STATEMENT_NAME("26000"),
    INVALID_AUTHORIZATION_SPECIFICATION("28000"),
    INVALID_PASSWORD("28P01"),
    DEPENDENT_OBJECTS_STILL_EXIST("2BP01"),
    INVALID_CURSOR_NAME("34000"),
    INVALID_SAVEPOINT_SPECIFICATION("3B001"),
    INVALID_CATALOG_NAME("3D000"),
    INVALID_SCHEMA_NAME("3F000"),
    SERIALIZATION_FAILURE("40001"),
    STATEMENT_COMPLETION_UNKNOWN("40003"),
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION("42000"),
    INSUFFICIENT_PRIVILEGE("42501"),
    SYNTAX_ERROR("42601"),
    UNDEFINED_COLUMN("42703"),
    UNDEFINED_OBJECT("42704"),
    UNDEFINED_FUNCTION("42883"),
    UNDEFINED_TABLE("42P01"),
    DUPLICATE_CURSOR("42P03"),
    DUPLICATE_PREPARED_STATEMENT("42P05"),
    DUPLICATE_TABLE("42P07"),
    INSUFFICIENT_RESOURCES("53000"),
    OUT_OF_MEMORY("53200"),
    PROGRAM_LIMIT_EXCEEDED("54000"),
    QUERY_CANCELED("57014"),
    SNAPSHOT_TOO_OLD("72000"),
    INTERNAL_ERROR("XX000");

    /** By how the engine's message begins. */
    private static final Map<Pattern, SqlState> MISTAKES = Map.of(
            Pattern.compile("Parser Error|expected "), SYNTAX_ERROR,
            Pattern.compile("Binder Error: (Referenced column|.*does not have a column)"), UNDEFINED_COLUMN,
            Pattern.compile("Catalog Error: \\w+ Function|Binder Error: No function"), UNDEFINED_FUNCTION,
            Pattern.compile("Conversion Error"), INVALID_TEXT_REPRESENTATION,
            Pattern.compile("Out of Range Error"), NUMERIC_VALUE_OUT_OF_RANGE,
            Pattern.compile("Invalid Input Error"), DATA_EXCEPTION);

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String code() {
        return code;
    }

    public SqlStateException because(String message) {
        return new SqlStateException(this, message);
    }

    static SqlState of(RequestException refusal) {
        return switch (refusal.failure()) {
            case INVALID ->
                MISTAKES.entrySet().stream()
                        .filter(each ->
                                each.getKey().matcher(refusal.getMessage()).lookingAt())
                        .map(Map.Entry::getValue)
                        .findAny()
                        .orElse(SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION);
            case UNAUTHENTICATED -> INVALID_PASSWORD;
            case FORBIDDEN -> INSUFFICIENT_PRIVILEGE;
            case NOT_FOUND -> UNDEFINED_OBJECT;
            case NO_SUCH_TABLE, NO_SUCH_VIEW -> UNDEFINED_TABLE;
            case NO_SUCH_NAMESPACE -> INVALID_SCHEMA_NAME;
            case UNSUPPORTED -> FEATURE_NOT_SUPPORTED;
            case CONFLICT -> SERIALIZATION_FAILURE;
            case ALREADY_EXISTS -> DUPLICATE_TABLE;
            case NOT_EMPTY -> DEPENDENT_OBJECTS_STILL_EXIST;
            case EXPIRED -> SNAPSHOT_TOO_OLD;
            case TOO_LARGE -> PROGRAM_LIMIT_EXCEEDED;
            case UNAVAILABLE -> INSUFFICIENT_RESOURCES;
            case UNKNOWN -> STATEMENT_COMPLETION_UNKNOWN;
        };
    }
}
