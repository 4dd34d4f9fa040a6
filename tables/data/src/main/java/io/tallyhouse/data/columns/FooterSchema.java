package io.tallyhouse.data.columns;

import static org.apache.parquet.format.SchemaElement._Fields.CONVERTED_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.FIELD_ID;
import static org.apache.parquet.format.SchemaElement._Fields.LOGICAL_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.NAME;
import static org.apache.parquet.format.SchemaElement._Fields.NUM_CHILDREN;
import static org.apache.parquet.format.SchemaElement._Fields.REPETITION_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.TYPE;

import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A schema as a footer lists it, with each group before its children. */
public record FooterSchema(Elements nodes) {
    public static boolean isLeaf(ThriftStruct node) {
        return node.has(TYPE) && node.number(NUM_CHILDREN) == 0;
    }

    /** What a node's logical type says, if it is this one. */
    static @Nullable ThriftStruct logical(ThriftStruct node, LogicalType._Fields type) {
        ThriftStruct logical = node.struct(LOGICAL_TYPE);
        return logical == null ? null : logical.variant(type);
    }

    /** As Parquet's own objects, for the checks that a table's files pass once. */
    public List<SchemaElement> elements() {
        return nodes.decode(SchemaElement::new);
    }

    StoredColumn tree() {
        List<StoredColumn.Node> listed = new ArrayList<>(nodes.size());
        for (int position = 0; position < nodes.size(); position++) {
            ThriftStruct node = nodes.struct(position);
            listed.add(new StoredColumn.Node(
                    node.text(NAME),
                    node.has(FIELD_ID) ? Integer.valueOf((int) node.number(FIELD_ID)) : null,
                    "",
                    kind(node),
                    node.is(REPETITION_TYPE, FieldRepetitionType.REPEATED),
                    (int) node.number(NUM_CHILDREN)));
        }
        return StoredColumn.of(listed);
    }

    private static String kind(ThriftStruct node) {
        ThriftStruct logical = node.struct(LOGICAL_TYPE);
        if (logical == null ? node.is(CONVERTED_TYPE, ConvertedType.LIST) : logical.has(LogicalType._Fields.LIST)) {
            return StoredColumn.LIST;
        }
        boolean isMap = logical == null
                ? node.is(CONVERTED_TYPE, ConvertedType.MAP) || node.is(CONVERTED_TYPE, ConvertedType.MAP_KEY_VALUE)
                : logical.has(LogicalType._Fields.MAP);
        return isMap ? StoredColumn.MAP : "";
    }
}
