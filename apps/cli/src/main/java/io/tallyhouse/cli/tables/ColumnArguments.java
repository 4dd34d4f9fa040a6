package io.tallyhouse.cli.tables;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.UnboundTerm;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Columns and partition fields, as arguments spell them. */
final class ColumnArguments {
    private static final Pattern COLUMN = Pattern.compile("(.+?):([^:]+?)(:required)?");
    private static final Pattern TRANSFORM =
            Pattern.compile("(year|month|day|hour|(?:bucket|truncate)\\[\\d+])\\((.+)\\)");

    private ColumnArguments() {}

    static Schema schema(List<String> columns) {
        return new Schema(IntStream.range(0, columns.size())
                .mapToObj(index -> column(index + 1, columns.get(index)))
                .toList());
    }

    static NestedField column(int id, String text) {
        Matcher column = COLUMN.matcher(text);
        if (!column.matches()) {
            throw Failure.INVALID.because("a column is NAME:TYPE or NAME:TYPE:required, which " + text + " is not");
        }
        Type type = Types.fromPrimitiveString(column.group(2));
        return column.group(3) == null
                ? NestedField.optional(id, column.group(1), type)
                : NestedField.required(id, column.group(1), type);
    }

    static UnboundTerm<Object> partitionField(String text) {
        Matcher field = TRANSFORM.matcher(text);
        return Expressions.transform(
                field.matches() ? field.group(2) : text, transform(field.matches() ? field.group(1) : "identity"));
    }

    static PartitionSpec spec(Schema schema, List<String> fields) {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        for (String text : fields) {
            Matcher field = TRANSFORM.matcher(text);
            if (!field.matches()) {
                spec.identity(text);
                continue;
            }
            String column = field.group(2);
            List<String> nameAndWidth = Splitter.onPattern("[\\[\\]]").splitToList(field.group(1));
            switch (nameAndWidth.getFirst()) {
                case "year" -> spec.year(column);
                case "month" -> spec.month(column);
                case "day" -> spec.day(column);
                case "hour" -> spec.hour(column);
                case "bucket" -> spec.bucket(column, Integer.parseInt(nameAndWidth.get(1)));
                default -> spec.truncate(column, Integer.parseInt(nameAndWidth.get(1)));
            }
        }
        return spec.build();
    }

    @SuppressWarnings("unchecked")
    private static Transform<?, Object> transform(String name) {
        return (Transform<?, Object>) Transforms.fromString(name);
    }
}
