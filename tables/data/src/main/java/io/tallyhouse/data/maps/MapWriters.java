package io.tallyhouse.data.maps;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Tells from a Parquet footer whether only decoding can show that no map has a key twice. */
public final class MapWriters {
    private MapWriters() {}

    public static boolean hasMap(List<SchemaElement> schema) {
        return schema.stream().anyMatch(MapWriters::isMap);
    }

    /**
     * Iceberg's Java library, Trino and DuckDB are given maps, whose keys differ. Other writers, such as Arrow's, are given
     * lists of pairs.
     */
    public static boolean mayRepeatKeys(FileMetaData footer) {
        if (!hasMap(footer.schema)) {
            return false;
        }
        String writer = footer.isSetCreated_by() ? footer.created_by : "";
        boolean isByIceberg = writer.startsWith("parquet-mr ")
                && footer.isSetKey_value_metadata()
                && footer.key_value_metadata.stream().anyMatch(note -> note.key.equals("iceberg.schema"));
        boolean isGivenJavaMaps = isByIceberg || writer.startsWith("parquet-mr-trino ");
        return !writer.startsWith("DuckDB ") && !(isGivenJavaMaps && hasPlainKeys(footer.schema));
    }

    /** Java tells the two zeros apart, and equal arrays too. */
    private static boolean hasPlainKeys(List<SchemaElement> schema) {
        // A map is followed by the repeated group of its entries, and then by its key.
        return IntStream.range(2, schema.size())
                .filter(position -> isMap(schema.get(position - 2)))
                .mapToObj(schema::get)
                .allMatch(key ->
                        key.type == Type.INT32 || key.type == Type.INT64 || key.converted_type == ConvertedType.UTF8);
    }

    /** Old writers put {@code MAP_KEY_VALUE} on the map, or on its entries. */
    private static boolean isMap(SchemaElement column) {
        return (column.isSetLogicalType() && column.logicalType.isSetMAP())
                || column.converted_type == ConvertedType.MAP
                || (column.converted_type == ConvertedType.MAP_KEY_VALUE
                        && column.repetition_type != FieldRepetitionType.REPEATED);
    }
}
