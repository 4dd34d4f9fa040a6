package io.tallyhouse.data.columns;

import static org.apache.parquet.format.SchemaElement._Fields.CONVERTED_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.REPETITION_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.TYPE;

import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.util.stream.IntStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.Type;

/** Tells from a Parquet footer whether only decoding can show that no map has a key twice. */
public final class MapWriters {
    /** The key of a note that only Iceberg's writers leave. */
    public static final String ICEBERG_NOTE = "iceberg.schema";

    private MapWriters() {}

    /**
     * Iceberg's Java library, Trino and DuckDB are given maps, whose keys differ. Other writers, such as Arrow's, are given
     * lists of pairs.
     *
     * @param writer empty if it is not known
     */
    public static boolean mayRepeatKeys(FooterSchema schema, String writer, boolean hasIcebergsNote) {
        if (!hasMap(schema.nodes())) {
            return false;
        }
        boolean isByIceberg = writer.startsWith("parquet-mr ") && hasIcebergsNote;
        boolean isGivenJavaMaps = isByIceberg || writer.startsWith("parquet-mr-trino ");
        return !writer.startsWith("DuckDB ") && !(isGivenJavaMaps && hasPlainKeys(schema.nodes()));
    }

    private static boolean hasMap(Elements nodes) {
        for (int position = 0; position < nodes.size(); position++) {
            if (isMap(nodes.struct(position))) {
                return true;
            }
        }
        return false;
    }

    /** Java tells the two zeros apart, and equal arrays too. */
    private static boolean hasPlainKeys(Elements nodes) {
        // A map is followed by the repeated group of its entries, and then by its key.
        return IntStream.range(2, nodes.size())
                .filter(position -> isMap(nodes.struct(position - 2)))
                .mapToObj(nodes::struct)
                .allMatch(key -> key.is(TYPE, Type.INT32)
                        || key.is(TYPE, Type.INT64)
                        || key.is(CONVERTED_TYPE, ConvertedType.UTF8));
    }

    /** Old writers put {@code MAP_KEY_VALUE} on the map, or on its entries. */
    private static boolean isMap(ThriftStruct node) {
        return FooterSchema.logical(node, LogicalType._Fields.MAP) != null
                || node.is(CONVERTED_TYPE, ConvertedType.MAP)
                || (node.is(CONVERTED_TYPE, ConvertedType.MAP_KEY_VALUE)
                        && !node.is(REPETITION_TYPE, FieldRepetitionType.REPEATED));
    }
}
