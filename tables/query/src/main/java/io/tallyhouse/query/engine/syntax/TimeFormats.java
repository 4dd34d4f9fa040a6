package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Respelling.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's {@code to_char} for dates and timestamps, which DuckDB lacks. Each call becomes as few of {@code strftime} as it can. */
public final class TimeFormats {
    /** PostgreSQL takes a pattern in capitals or in small letters, and a name also with one capital. The longest comes first. */
    private static final String NUMBERS =
            "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|YYYY|Y,YYY|YYY|YY|Y|IYYY|IYY|IY|IDDD|IW|ID|I|MM|DDD|DD|D|WW|W|Q"
                    + "|CC|J|RM|TZH|TZM|TZ|OF|FX|TM|[AP]M|[AP]\\.M\\.|AD|BC|A\\.D\\.|B\\.C\\.";

    private static final String NAMES = "MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy";

    private static final Pattern PART = Pattern.compile(
            "(?s)(?<trimmed>FM|fm)?(?:(?<name>%s)|(?<number>%s|%s)(?<suffix>TH|th|SP)?)|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|\\\\(?<escaped>\")|FM|fm|(?<plain>.)"
                    .formatted(NAMES, NUMBERS, Ascii.toLowerCase(NUMBERS)));

    private static final Map<String, String> SPECIFIERS = Map.ofEntries(
            Map.entry("YYYY", "Y"),
            Map.entry("YY", "y"),
            Map.entry("MM", "m"),
            Map.entry("DD", "d"),
            Map.entry("DDD", "j"),
            Map.entry("HH24", "H"),
            Map.entry("HH12", "I"),
            Map.entry("HH", "I"),
            Map.entry("MI", "M"),
            Map.entry("SS", "S"),
            Map.entry("MS", "g"),
            Map.entry("FF3", "g"),
            Map.entry("US", "f"),
            Map.entry("FF6", "f"),
            Map.entry("AM", "p"),
            Map.entry("PM", "p"),
            Map.entry("MONTH", "B"),
            Map.entry("MON", "b"),
            Map.entry("DAY", "A"),
            Map.entry("DY", "a"));

    private static final int LONGEST_NAME = 9;

    private final String value;
    private final List<String> pieces = new ArrayList<>();
    private final StringBuilder run = new StringBuilder();

    private TimeFormats(String value) {
        this.value = value;
    }

    public static SqlTokens spelledOut(SqlTokens query) {
        List<Token> tokens = query.rest();
        if (tokens.stream().noneMatch(token -> token.is("to_char"))) {
            return query;
        }
        Respelling text = new Respelling(query);
        // Inner calls come first.
        for (int at = tokens.size() - 2; at >= 0; at--) {
            SqlTokens call = new SqlTokens(query.source(), tokens.subList(at, tokens.size()));
            if (call.accept("to_char")
                    && call.peek("(")
                    && (at == 0 || !tokens.get(at - 1).is("."))) {
                List<SqlTokens> arguments = call.parenthesized().list();
                String format = constant(arguments);
                String value = text.text(
                        new Span(at + 2, at + 2 + arguments.getFirst().rest().size()));
                text.replace(
                        new Span(at, tokens.size() - call.rest().size()),
                        new TimeFormats("(" + value + ")").formatted(format));
            }
        }
        return SqlTokens.of(text.text());
    }

    /** A parameter's value stands in parentheses, and a driver may add a cast. */
    private static String constant(List<SqlTokens> arguments) {
        List<Token> format = arguments.getLast().rest().stream()
                .filter(token ->
                        token.kind() == Token.Kind.STRING || !token.text().matches("(?i)[():]|varchar|text"))
                .toList();
        if (arguments.size() != 2
                || arguments.getFirst().isEmpty()
                || format.size() != 1
                || format.getFirst().kind() != Token.Kind.STRING) {
            throw Failure.UNSUPPORTED.because(
                    "to_char takes a date or a timestamp, and a format that is a constant or a parameter");
        }
        return format.getFirst().text();
    }

    private String formatted(String format) {
        if (format.matches("(?i)(FM)?[L$S]?[09][09.,DG]*[^a-z]*")) {
            throw Failure.UNSUPPORTED.because(
                    "to_char formats only dates and timestamps; for a number, use format('{:,.2f}', x)");
        }
        for (Matcher part = PART.matcher(format); part.find(); ) {
            boolean isTrimmed = part.group("trimmed") != null;
            if (part.group("name") != null) {
                addName(part.group("name"), isTrimmed);
            } else if (part.group("number") != null) {
                addNumber(part.group("number") + Objects.toString(part.group("suffix"), ""), isTrimmed);
            } else {
                String quoted = part.group("quoted");
                String plain = quoted != null
                        ? quoted.replaceAll("(?s)\\\\(.)", "$1")
                        : part.group(part.group("escaped") != null ? "escaped" : "plain");
                run.append(plain == null ? "" : plain.replace("%", "%%"));
            }
        }
        endRun();
        return pieces.isEmpty() ? "left(%s, 0)".formatted(strftime("%Y")) : "(" + String.join(" || ", pieces) + ")";
    }

    private void addName(String pattern, boolean isTrimmed) {
        String specifier = "%" + SPECIFIERS.get(Ascii.toUpperCase(pattern));
        boolean isPadded = !isTrimmed && pattern.matches("(?i)month|day");
        String casing = pattern.matches("[A-Z]+") ? "upper" : pattern.matches("[a-z]+") ? "lower" : "";
        if (!isPadded && casing.isEmpty()) {
            run.append(specifier);
        } else {
            String name = "%s(%s)".formatted(casing, strftime(specifier));
            add(isPadded ? "rpad(%s, %d, ' ')".formatted(name, LONGEST_NAME) : name);
        }
    }

    private void addNumber(String written, boolean isTrimmed) {
        String pattern = Ascii.toUpperCase(written);
        String specifier = SPECIFIERS.get(pattern);
        if (specifier == null) {
            add(computed(written, isTrimmed));
        } else if (written.matches("[ap]m")) {
            add("lower(%s)".formatted(strftime("%p")));
        } else if (isTrimmed && !specifier.matches("[gfp]")) {
            add("CAST(%s AS INTEGER)::VARCHAR".formatted(strftime("%" + specifier)));
        } else {
            run.append('%').append(specifier);
        }
    }

    private String computed(String written, boolean isTrimmed) {
        String pattern = Ascii.toUpperCase(written);
        String number = switch (pattern) {
            case "Q" -> "quarter(%s)";
            case "D" -> "dayofweek(%s) + 1";
            case "ID" -> "isodow(%s)";
            case "IW" -> "week(%s)";
            case "IYYY" -> "isoyear(%s)";
            case "W" -> "(day(%s) + 6) // 7";
            case "WW" -> "(dayofyear(%s) + 6) // 7";
            default ->
                throw Failure.UNSUPPORTED.because("to_char has no pattern %s here; see strftime".formatted(written));
        };
        int digits = isTrimmed || !pattern.matches("IW|WW|IYYY") ? 1 : pattern.length();
        return "printf('%%0%dd', %s)".formatted(digits, number.formatted(value));
    }

    private void add(String piece) {
        endRun();
        pieces.add(piece);
        Sql.requireShort((long) pieces.size() * value.length());
    }

    private void endRun() {
        if (!run.isEmpty()) {
            pieces.add(strftime(run.toString()));
            run.setLength(0);
        }
    }

    private String strftime(String format) {
        return "strftime(%s, %s)".formatted(value, Sql.string(format));
    }
}
