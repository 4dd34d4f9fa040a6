package io.tallyhouse.cli.tables;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import picocli.CommandLine.Option;

/** Conditions on rows, all of which must hold. */
public final class FilterOptions {
    /** The operator takes every sign that follows, so that a misspelt one is not read as the start of the value. */
    private static final Pattern COMPARISON = Pattern.compile("(.+?) *((?:!=|[=<>])[=<>!]*) *(.*)", Pattern.DOTALL);

    @Option(
            names = "--where",
            paramLabel = "CONDITION",
            description = "A column, one of = != < <= > >=, and a value without quotes. May be repeated.")
    List<String> comparisons = new ArrayList<>();

    @Option(names = "--filter", paramLabel = "JSON", description = "Any Iceberg expression.")
    String json = "true";

    public boolean isGiven() {
        return !comparisons.isEmpty() || !json.equals("true");
    }

    public Expression over(Schema schema) {
        return comparisons.stream()
                .map(text -> comparison(text, schema))
                .reduce(ExpressionParser.fromJson(json), Expressions::and);
    }

    private static Expression comparison(String text, Schema schema) {
        Matcher parts = COMPARISON.matcher(text);
        if (!parts.matches()) {
            throw Failure.INVALID.because("a condition is like price>=10, which " + text + " is not");
        }
        String column = parts.group(1);
        Type type = schema.findType(column);
        if (type == null) {
            throw Failure.INVALID.because("the table has no column " + column);
        }
        return Expressions.predicate(operation(parts.group(2)), column, List.of(value(parts.group(3), type, column)));
    }

    private static Operation operation(String signs) {
        return switch (signs) {
            case "=", "==" -> Operation.EQ;
            case "!=", "<>" -> Operation.NOT_EQ;
            case "<" -> Operation.LT;
            case "<=" -> Operation.LT_EQ;
            case ">" -> Operation.GT;
            case ">=" -> Operation.GT_EQ;
            default ->
                throw Failure.INVALID.because(
                        signs
                                + " is no comparison; use one of = != < <= > >=, and a space before a value that starts with such a sign");
        };
    }

    /** Iceberg itself turns a string into a date, time, decimal or UUID. */
    private static Object value(String text, Type type, String column) {
        Object value = switch (type.typeId()) {
            case BOOLEAN -> Map.of("true", true, "false", false).get(text);
            case INTEGER, LONG -> Longs.tryParse(text);
            case FLOAT, DOUBLE -> Doubles.tryParse(text);
            default -> text;
        };
        if (value == null) {
            throw Failure.INVALID.because("the column " + column + " is a " + type + ", which " + text + " is not");
        }
        return value;
    }
}
