package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A SET, RESET or USE statement.
 *
 * @param name in lower case; the spellings of the two settings that SQL has become {@link #TIME_ZONE} and {@link #NAMESPACE}
 * @param value empty for the default
 */
public record SettingChange(String name, Optional<String> value) {
    public static final String TIME_ZONE = "timezone";
    public static final String NAMESPACE = "search_path";

    /** Empty for any other kind of statement. */
    public static Optional<SettingChange> read(SqlTokens tokens) {
        if (!tokens.peek("SET", "RESET", "USE")) {
            return Optional.empty();
        }
        boolean resets = tokens.accept("RESET");
        String name = tokens.accept("USE") ? NAMESPACE : name(tokens);
        var _ = tokens.accept("TO") || tokens.accept("=");
        Optional<String> value = resets
                        || tokens.accept("DEFAULT")
                        || (name.equals(TIME_ZONE) && tokens.accept("LOCAL"))
                ? Optional.empty()
                : Optional.of(
                        name.equals(NAMESPACE) ? namespace(tokens) : Sql.list(tokens.list(), SettingChange::word));
        tokens.expectEnd();
        return Optional.of(new SettingChange(name, value));
    }

    /** PostgreSQL's tools add its standard schemas to the one that they want. */
    public static String namespace(SqlTokens path) {
        List<String> names = new ArrayList<>();
        for (SqlTokens item : path.list()) {
            boolean isString = !item.isEmpty() && item.rest().getFirst().kind() == Token.Kind.STRING;
            names.add(isString ? item.value() : String.join(".", item.name().folded()));
            item.expectEnd();
        }
        names.removeAll(List.of("$user", "pg_catalog"));
        if (names.size() > 2 || (names.size() == 2 && !names.getLast().equals("public"))) {
            throw Failure.UNSUPPORTED.because("there is one default namespace, not a list of them");
        }
        return names.isEmpty() ? "" : names.getFirst();
    }

    private static String name(SqlTokens tokens) {
        var _ = tokens.accept("SET SESSION") || tokens.accept("SET");
        if (tokens.accept("TIME ZONE")) {
            return TIME_ZONE;
        }
        if (tokens.peek("LOCAL", "GLOBAL", "VARIABLE")) {
            throw Failure.UNSUPPORTED.because("SET %s is not supported".formatted(tokens.value()));
        }
        return tokens.accept("SCHEMA") || tokens.accept("NAMESPACE")
                ? NAMESPACE
                : Ascii.toLowerCase(tokens.name().toString());
    }

    private static String word(SqlTokens item) {
        return item.rest().size() > 1 ? item.text() : item.value();
    }
}
