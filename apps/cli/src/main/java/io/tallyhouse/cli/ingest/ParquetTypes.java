package io.tallyhouse.cli.ingest;

import io.tallyhouse.model.Failure;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;

/** The columns that hold what {@link ParquetValues} reads. Iceberg's own conversion has no UUID and no uint64. */
public final class ParquetTypes {
    private static final int UINT64_DIGITS = 20;

    private final boolean keepsUnknown;
    private int lastId;

    private ParquetTypes(boolean keepsUnknown) {
        this.keepsUnknown = keepsUnknown;
    }

    /** A column that the file gives no type, as pyarrow does to one of only nulls, is {@code unknown}. */
    public static Types.StructType withUnknowns(MessageType file) {
        return new ParquetTypes(true).struct(file);
    }

    static Schema schema(MessageType file) {
        return new Schema(new ParquetTypes(false).struct(file).fields());
    }

    private Types.StructType struct(GroupType group) {
        return Types.StructType.of(group.getFields().stream()
                .map(field -> NestedField.optional(nextId(), field.getName(), field(field)))
                .toList());
    }

    private Type field(org.apache.parquet.schema.Type field) {
        return field.isRepetition(Repetition.REPEATED)
                ? Types.ListType.ofOptional(nextId(), value(field))
                : value(field);
    }

    private Type value(org.apache.parquet.schema.Type field) {
        if (field.isPrimitive()) {
            return keepsUnknown && LogicalTypeAnnotation.unknownType().equals(field.getLogicalTypeAnnotation())
                    ? Types.UnknownType.get()
                    : primitive(field.asPrimitiveType());
        }
        GroupType group = field.asGroupType();
        return switch (group.getLogicalTypeAnnotation()) {
            case ListLogicalTypeAnnotation _ ->
                ParquetValues.wrapsElements(group)
                        ? Types.ListType.ofOptional(nextId(), inner(group, 0))
                        : field(group.getType(0));
            case MapLogicalTypeAnnotation _ -> {
                if (group.getType(0).asGroupType().getFieldCount() != 2) {
                    throw Failure.INVALID.because("column '%s' is a map without values".formatted(group.getName()));
                }
                yield Types.MapType.ofOptional(nextId(), nextId(), inner(group, 0), inner(group, 1));
            }
            case null, default -> struct(group);
        };
    }

    private int nextId() {
        return ++lastId;
    }

    private Type inner(GroupType listOrMap, int position) {
        return field(listOrMap.getType(0).asGroupType().getType(position));
    }

    private static Type primitive(PrimitiveType type) {
        return switch (type.getLogicalTypeAnnotation()) {
            case UUIDLogicalTypeAnnotation _ -> Types.UUIDType.get();
            // Tables keep microseconds, and a value that is finer is refused when it is reached.
            case TimestampLogicalTypeAnnotation time ->
                time.isAdjustedToUTC() ? Types.TimestampType.withZone() : Types.TimestampType.withoutZone();
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() && integer.getBitWidth() == Long.SIZE -> Types.DecimalType.of(UINT64_DIGITS, 0);
            case null, default -> {
                var single = org.apache.parquet.schema.Types.optional(type.getPrimitiveTypeName())
                        .length(type.getTypeLength())
                        .as(type.getLogicalTypeAnnotation())
                        .named("value");
                yield ParquetSchemaUtil.convert(new MessageType("file", single)).findType("value");
            }
        };
    }
}
