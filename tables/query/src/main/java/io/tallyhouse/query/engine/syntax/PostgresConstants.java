package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps the value of a constant or parameter that is cast to {@code bytea} or {@code numeric}, as PostgreSQL does. */
public final class PostgresConstants {
    /** DuckDB decodes only the first of these bytes, and takes the other digits for letters. */
    private static final Pattern HEX_BYTES = Pattern.compile("\\\\x[0-9a-fA-F]{3,}");

    public static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d{1,500}(\\.\\d{0,500})?|\\.\\d{1,500})([eE][+-]?\\d{1,3})?");

    private static final Pattern OTHER_STRING = Pattern.compile("(?s)[eE]'(.*)'|(\\$[^$]*\\$)(.*)\\2");

    private static final int MAX_DIGITS = 38;
    private static final String COLUMN_DIGITS = "(%d, %d)".formatted(MAX_DIGITS, Numerics.COLUMN_DECIMALS);

    /** DuckDB's numeric has this many digits before its point, and this many after. */
    private static final int USUAL_WHOLE = 15;

    private static final int USUAL_SCALE = 3;

    private static final List<String> NUMERICS = List.of("NUMERIC", "DECIMAL", "DEC");

    private static final List<String> NESTED_TYPES = List.of("STRUCT", "ROW", "TUPLE", "MAP", "UNION");

    private static final Pattern BEFORE_A_VALUE = Pattern.compile(
            "(?i)SELECT|DISTINCT|FROM|WHERE|ON|BY|HAVING|QUALIFY|AND|OR|NOT|BETWEEN|CASE|WHEN|THEN|ELSE|I?LIKE");

    private final String sql;
    private final List<Token> tokens;
    private final NavigableMap<Integer, String> insertions = new TreeMap<>();

    /** Where the word ends that an insertion replaces. */
    private final Map<Integer, Integer> marked = new HashMap<>();

    /** Within an INSERT's VALUES, a column's type tells what its text means. */
    private boolean isInValues;

    private int lists;

    private final boolean readsHex;

    /** Whether its values may become a new table's columns, whose later rows need more decimals than a constant has. */
    private final boolean makesColumns;

    private PostgresConstants(String sql, boolean readsHex, boolean makesColumns) {
        this.makesColumns = makesColumns;
        this.sql = sql;
        this.readsHex = readsHex;
        this.tokens = SqlTokens.of(sql).rest();
    }

    /** @param parameters the text of each, or of its elements */
    public static String respelled(String sql, List<List<String>> parameters) {
        return new PostgresConstants(sql, true, SqlTokens.of(sql).peek("CREATE")).respelled(parameters);
    }

    /** A query from any route, in which a cast to a bare numeric keeps its value. DuckDB's would keep three decimals. */
    public static SqlTokens withWholeNumerics(SqlTokens query, boolean makesColumns) {
        List<Token> tokens = query.rest();
        boolean hasBare = IntStream.range(0, tokens.size())
                .anyMatch(at -> isNumeric(tokens.get(at))
                        && !(at + 1 < tokens.size() && tokens.get(at + 1).is("(")));
        return hasBare
                ? SqlTokens.of(new PostgresConstants(query.source(), false, makesColumns).respelled(List.of()))
                : query;
    }

    /** A column's type, in which a bare numeric has the decimals that CREATE TABLE AS would give it. */
    public static String columnType(SqlTokens type) {
        List<Token> tokens = type.rest();
        StringBuilder text = new StringBuilder(type.text());
        for (int at = tokens.size() - 1; at >= 0; at--) {
            if (isBareNumeric(tokens, at)) {
                text.insert(tokens.get(at).end() - tokens.getFirst().start(), COLUMN_DIGITS);
            }
        }
        return text.toString();
    }

    /** A struct's field can have such a name too, and then its type follows. */
    private static boolean isBareNumeric(List<Token> type, int at) {
        return isNumeric(type.get(at))
                && (at + 1 == type.size() || Stream.of(",", ")", "[", "ARRAY").anyMatch(type.get(at + 1)::is));
    }

    private static boolean isNumeric(Token word) {
        return NUMERICS.stream().anyMatch(word::is);
    }

    private String respelled(List<List<String>> parameters) {
        findAll(parameters);
        markOtherNumerics();
        StringBuilder text = new StringBuilder(sql);
        insertions.descendingMap().forEach((at, words) -> text.replace(at, marked.getOrDefault(at, at), words));
        return text.toString();
    }

    /** The precision and scale that hold all these numbers, as in {@code (20, 5)}. */
    public static String digitsFor(List<String> values) {
        int whole = 0;
        int scale = 0;
        for (String value : values) {
            if (NUMBER.matcher(value.strip()).matches()) {
                BigDecimal number = new BigDecimal(value.strip()).stripTrailingZeros();
                whole = Math.max(whole, number.precision() - number.scale());
                scale = Math.max(scale, number.scale());
            }
        }
        if (whole + scale > MAX_DIGITS) {
            throw Failure.INVALID.because("a numeric has at most 38 digits, and those in an array share one scale");
        }
        scale = Math.max(scale, Math.min(USUAL_SCALE, MAX_DIGITS - whole));
        return "(%d, %d)".formatted(Math.min(MAX_DIGITS, Math.max(whole, USUAL_WHOLE) + scale), scale);
    }

    /** If so, they are cast as any other value is. */
    private boolean fitsAColumn(List<String> values) {
        return makesColumns
                && values.stream()
                        .map(String::strip)
                        .filter(NUMBER.asMatchPredicate())
                        .map(value -> new BigDecimal(value).stripTrailingZeros())
                        .allMatch(number -> number.scale() <= Numerics.COLUMN_DECIMALS
                                && number.precision() - number.scale() <= MAX_DIGITS - Numerics.MOST_DECIMALS);
    }

    /** Such text is other bytes in each dialect, so it is stored only with a cast that says which is meant. */
    static String refusingHexText(String value, String otherwise) {
        // The guard repeats its value, which thousands of rows have no room for.
        List<Token> words = SqlTokens.of(value).rest().stream()
                .filter(token -> !token.is("(") && !token.is(")"))
                .toList()
                .reversed();
        boolean isCast = words.size() > 2
                && (words.getFirst().is("BYTEA") || words.getFirst().is("BLOB"))
                && (words.get(1).is(":") || words.get(1).is("AS"));
        if (isCast || (words.size() == 1 && words.getFirst().kind() == Token.Kind.STRING && !value.contains("\\x"))) {
            return otherwise;
        }
        return """
        CASE WHEN typeof((%1$s)) = 'VARCHAR' AND regexp_full_match(CAST((%1$s) AS VARCHAR), '%2$s')
        THEN error('this text could be bytes in the hex format; cast it to bytea if so, or else to BLOB')
        ELSE %3$s END""".formatted(value, HEX_BYTES, otherwise);
    }

    private void findAll(List<List<String>> parameters) {
        int plain = 0;
        for (int at = 0; at < tokens.size(); ) {
            Token token = tokens.get(at);
            int first = at++;
            isInValues |= token.is("VALUES") && tokens.getFirst().is("INSERT");
            Matcher number = NUMBER.matcher(sql).region(token.start(), sql.length());
            Matcher string = OTHER_STRING.matcher(sql).region(token.start(), token.end());
            lists += token.is("[") || token.is("]") ? token.nesting() : 0;
            if (token.kind() == Token.Kind.STRING) {
                followCasts(first, at, List.of(token.text()));
            } else if (token.kind() == Token.Kind.OTHER && string.matches()) {
                followCasts(
                        first,
                        at,
                        List.of(
                                string.group(1) == null
                                        ? string.group(3)
                                        : string.group(1).replaceAll("\\\\(.)", "$1")));
            } else if (token.is("?") || (token.is("$") && at < tokens.size())) {
                int index = token.is("?") ? plain++ : Placeholders.index(token, tokens.get(at++));
                followCasts(first, at, index < parameters.size() ? parameters.get(index) : List.of());
            } else if (number.lookingAt()) {
                while (at < tokens.size() && tokens.get(at).start() < number.end()) {
                    at++;
                }
                followCasts(first, at, List.of(number.group()));
            }
        }
    }

    /** A driver may add parentheses and a cast of its own, inside the statement's. */
    private void followCasts(int first, int after, List<String> values) {
        SqlTokens rest = new SqlTokens(sql, tokens.subList(after, tokens.size()));
        int before = is(first - 1, "-") ? first - 2 : first - 1;
        boolean isCast = is(before, "BLOB");
        if (tokens.get(first).kind() == Token.Kind.STRING && NUMERICS.stream().anyMatch(name -> is(first - 1, name))) {
            insertions.put(tokens.get(first - 1).end(), fitsAColumn(values) ? COLUMN_DIGITS : digitsFor(values));
        }
        while (true) {
            boolean isInCast = is(before, "(") && (is(before - 1, "CAST") || is(before - 1, "TRY_CAST"));
            if ((isInCast || opensGroup(before)) && rest.accept(")")) {
                before -= isInCast ? 2 : 1;
                continue;
            }
            if (!rest.accept(": :") && !(isInCast && rest.accept("AS"))) {
                break;
            }
            isCast = true;
            rest.accept("pg_catalog .");
            String type = rest.accept("DOUBLE PRECISION") ? "DOUBLE" : Ascii.toUpperCase(rest.value());
            if (type.equals("BYTEA") && readsHex) {
                decodeIfHex(first, after, values);
            } else if (NUMERICS.contains(type) && !rest.peek("(")) {
                if (!fitsAColumn(values)
                        && values.stream()
                                .allMatch(value -> NUMBER.matcher(value.strip()).matches())) {
                    insertions.put(rest.offset(), digitsFor(values));
                }
            } else if (!type.matches("TEXT|VARCHAR|DOUBLE")) {
                break;
            } else if (rest.peek("(")) {
                rest.parenthesized();
            }
        }
        boolean meetsAColumn = isInValues && lists == 0 && !is(first - 1, "BYTEA");
        if (readsHex && !isCast && !meetsAColumn && values.stream().anyMatch(HEX_BYTES.asMatchPredicate())) {
            throw Failure.INVALID.because(
                    "a text could be a BLOB in the hex format; cast it to bytea if so, or else to text");
        }
    }

    private void decodeIfHex(int first, int after, List<String> values) {
        if (values.equals(List.of("\\x")) || values.stream().anyMatch(HEX_BYTES.asMatchPredicate())) {
            if (values.getFirst().length() % 2 != 0) {
                throw Failure.INVALID.because("bytes in the hex format need an even number of digits");
            }
            insertions.put(tokens.get(first).start(), " unhex(substr(");
            insertions.put(tokens.get(after - 1).end(), ", 3))");
        }
    }

    /** Their values are known only to the engine, which is told which numeric is meant. */
    private void markOtherNumerics() {
        for (int at = 2; at < tokens.size(); at++) {
            Token type = tokens.get(at);
            if (isNumeric(type)
                    && !is(at + 1, "(")
                    && !insertions.containsKey(type.end())
                    && PostgresTypeNames.isCasts(tokens, at)) {
                marked.put(type.start(), type.end());
                insertions.put(type.start(), "pg_catalog.numeric");
            } else if (NESTED_TYPES.stream().anyMatch(type::is)
                    && is(at + 1, "(")
                    && PostgresTypeNames.isCasts(tokens, at)) {
                refuseBareNumerics(new SqlTokens(sql, tokens.subList(at + 1, tokens.size()))
                        .parenthesized()
                        .rest());
            }
        }
    }

    /** No scale suits every such field: a small one rounds decimals, and a large one keeps a double's noise. */
    private static void refuseBareNumerics(List<Token> fields) {
        if (IntStream.range(0, fields.size()).anyMatch(at -> isBareNumeric(fields, at))) {
            throw Failure.UNSUPPORTED.because(Numerics.GIVE_A_SCALE);
        }
    }

    /** After any other word, a parenthesis begins a function's arguments. */
    private boolean opensGroup(int at) {
        return is(at, "(")
                && (at == 0
                        || tokens.get(at - 1).kind() == Token.Kind.OTHER
                        || BEFORE_A_VALUE.matcher(tokens.get(at - 1).text()).matches());
    }

    private boolean is(int at, String text) {
        return at >= 0 && at < tokens.size() && tokens.get(at).is(text);
    }
}
