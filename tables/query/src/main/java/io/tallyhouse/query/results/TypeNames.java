package io.tallyhouse.query.results;

import java.util.Locale;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Names a column's type as Iceberg does, as far as Iceberg has it. */
public final class TypeNames {
    private TypeNames() {}

    public static String of(Field field) {
        return switch (field.getType()) {
            case ArrowType.Bool _ -> "boolean";
            case ArrowType.Int whole ->
                whole.getBitWidth() + (whole.getIsSigned() ? 0 : 1) <= Integer.SIZE ? "int" : "long";
            case ArrowType.FloatingPoint real ->
                real.getPrecision() == FloatingPointPrecision.DOUBLE ? "double" : "float";
            case ArrowType.Decimal decimal -> "decimal(%d, %d)".formatted(decimal.getPrecision(), decimal.getScale());
            case ArrowType.Utf8 _, ArrowType.LargeUtf8 _ -> "string";
            case ArrowType.Binary _, ArrowType.LargeBinary _, ArrowType.FixedSizeBinary _ -> "binary";
            case ArrowType.Timestamp time -> time.getTimezone() == null ? "timestamp" : "timestamptz";
            case ArrowType.List _, ArrowType.LargeList _, ArrowType.FixedSizeList _ ->
                "list<" + of(field.getChildren().getFirst()) + ">";
            case ArrowType.Map _ ->
                field.getChildren().getFirst().getChildren().stream()
                        .map(TypeNames::of)
                        .collect(Collectors.joining(", ", "map<", ">"));
            case ArrowType.Struct _ ->
                field.getChildren().stream()
                        .map(child -> child.getName() + ": " + of(child))
                        .collect(Collectors.joining(", ", "struct<", ">"));
            default -> field.getType().getTypeID().name().toLowerCase(Locale.ROOT);
        };
    }
}
