package io.tallyhouse.worker.parquet;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Makes Iceberg's readers and writers pass strings through as bytes. Decoding them would cost time, and would replace
 * bytes that are not UTF-8.
 */
final class RawStrings {
    private RawStrings() {}

    static Schema in(Schema schema) {
        return retype(schema, type -> type.typeId() == Type.TypeID.STRING ? Types.BinaryType.get() : type);
    }

    static MessageType in(MessageType message) {
        return new MessageType(message.getName(), fieldsOf(message));
    }

    /** The same fields with each primitive type mapped. All become optional: the writer is what refuses a null. */
    static Schema retype(Schema schema, UnaryOperator<Type> primitives) {
        return new Schema(retype(schema.asStruct(), primitives).asStructType().fields());
    }

    private static Type retype(Type type, UnaryOperator<Type> primitives) {
        return switch (type) {
            case Types.StructType struct ->
                Types.StructType.of(struct.fields().stream()
                        .map(field -> Types.NestedField.builder()
                                .withId(field.fieldId())
                                .withName(field.name())
                                .asOptional()
                                .ofType(retype(field.type(), primitives))
                                .build())
                        .toList());
            case Types.ListType list ->
                Types.ListType.ofOptional(list.elementId(), retype(list.elementType(), primitives));
            case Types.MapType map ->
                Types.MapType.ofOptional(
                        map.keyId(),
                        map.valueId(),
                        retype(map.keyType(), primitives),
                        retype(map.valueType(), primitives));
            default -> primitives.apply(type);
        };
    }

    private static List<org.apache.parquet.schema.Type> fieldsOf(GroupType group) {
        return group.getFields().stream()
                .map(field -> field.isPrimitive()
                        ? unannotated(field.asPrimitiveType())
                        : field.asGroupType().withNewFields(fieldsOf(field.asGroupType())))
                .toList();
    }

    private static org.apache.parquet.schema.Type unannotated(PrimitiveType column) {
        boolean text = column.getPrimitiveTypeName() == PrimitiveTypeName.BINARY
                && !(column.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation);
        if (!text) {
            return column;
        }
        PrimitiveType raw = new PrimitiveType(column.getRepetition(), PrimitiveTypeName.BINARY, column.getName());
        return column.getId() == null ? raw : raw.withId(column.getId().intValue());
    }
}
