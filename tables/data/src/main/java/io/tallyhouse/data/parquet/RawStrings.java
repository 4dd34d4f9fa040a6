package io.tallyhouse.data.parquet;

import java.util.List;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Makes Iceberg's writers take strings as bytes. Decoding them would cost time, and replace bytes that are not UTF-8. */
final class RawStrings {
    private RawStrings() {}

    static MessageType in(MessageType message) {
        return new MessageType(message.getName(), fieldsOf(message));
    }

    private static List<org.apache.parquet.schema.Type> fieldsOf(GroupType group) {
        return group.getFields().stream()
                .map(field -> field.isPrimitive()
                        ? unannotated(field.asPrimitiveType())
                        : field.asGroupType().withNewFields(fieldsOf(field.asGroupType())))
                .toList();
    }

    private static org.apache.parquet.schema.Type unannotated(PrimitiveType column) {
        if (!ColumnTypes.isBytes(column)) {
            return column;
        }
        PrimitiveType raw = new PrimitiveType(column.getRepetition(), PrimitiveTypeName.BINARY, column.getName());
        return column.getId() == null ? raw : raw.withId(column.getId().intValue());
    }
}
