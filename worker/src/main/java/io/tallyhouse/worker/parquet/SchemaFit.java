package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type.Repetition;

/** Checks that a file's columns read as a schema's with nothing lost or guessed; throws with the reason if not. */
final class SchemaFit {
    private final Schema schema;
    private final int lastColumnId;
    private final Set<Integer> present = new HashSet<>();

    private SchemaFit(Schema schema, int lastColumnId) {
        this.schema = schema;
        this.lastColumnId = lastColumnId;
    }

    /**
     * Returns the ids of the schema's fields that the file has.
     *
     * @param lastColumnId a column of the file that the schema lacks counts as dropped if its id is at most this
     */
    static Set<Integer> check(MessageType file, Schema schema, int lastColumnId) {
        SchemaFit fit = new SchemaFit(schema, lastColumnId);
        fit.checkStruct(file, schema.asStruct());
        return fit.present;
    }

    /** Returns how many of the struct's fields the group has. */
    private int checkStruct(GroupType group, Types.StructType struct) {
        int shared = 0;
        for (org.apache.parquet.schema.Type column : group.getFields()) {
            int id = idOf(column);
            Types.NestedField field = struct.field(id);
            if (field == null) {
                checkArgument(
                        id <= lastColumnId && schema.findField(id) == null,
                        "column %s has the id %s, which the table has not given to a field in that place",
                        column.getName(),
                        id);
            } else {
                checkField(column, field);
                shared++;
            }
        }
        return shared;
    }

    private void checkField(org.apache.parquet.schema.Type column, Types.NestedField field) {
        checkArgument(idOf(column) == field.fieldId(), "column %s is not field %s", column.getName(), field);
        checkArgument(present.add(field.fieldId()), "two columns have the id %s", field.fieldId());
        checkArgument(
                !column.isRepetition(Repetition.REPEATED) && fits(column, field.type()),
                "column %s does not read exactly as %s",
                column.getName(),
                field.type());
    }

    private boolean fits(org.apache.parquet.schema.Type column, Type type) {
        if (column.isPrimitive()) {
            return ColumnTypes.readsExactly(column.asPrimitiveType(), type);
        }
        GroupType group = column.asGroupType();
        LogicalTypeAnnotation logical = group.getLogicalTypeAnnotation();
        if (type instanceof Types.ListType list
                && LogicalTypeAnnotation.listType().equals(logical)) {
            checkField(
                    ParquetSchemaUtil.determineListElementType(group),
                    list.fields().getFirst());
            return true;
        }
        if (type instanceof Types.MapType map && LogicalTypeAnnotation.mapType().equals(logical)) {
            GroupType entry = group.getType(0).asGroupType();
            checkField(entry.getType(0), map.fields().getFirst());
            checkField(entry.getType(1), map.fields().getLast());
            return true;
        }
        // With none of its columns read, the reader could not tell a null struct from a struct of nulls.
        return type instanceof Types.StructType struct && logical == null && checkStruct(group, struct) > 0;
    }

    private static int idOf(org.apache.parquet.schema.Type column) {
        checkArgument(column.getId() != null, "column %s has no field id and no name mapping", column.getName());
        return column.getId().intValue();
    }
}
