package io.tallyhouse.data.parquet;

import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/** A footer says twice what a column's values mean. Parquet's Java library believes one, and DuckDB the other. */
final class Annotations {
    private Annotations() {}

    static boolean agree(SchemaElement column) {
        LogicalType logical = column.logicalType;
        if (logical == null) {
            return true;
        }
        if (logical.isSetDECIMAL()
                && ((column.isSetScale() && column.scale != logical.getDECIMAL().scale)
                        || (column.isSetPrecision() && column.precision != logical.getDECIMAL().precision))) {
            return false;
        }
        return column.converted_type == null || means(logical, column.converted_type);
    }

    private static boolean means(LogicalType logical, ConvertedType converted) {
        return switch (converted) {
            case UTF8 -> logical.isSetSTRING();
            case MAP, MAP_KEY_VALUE -> logical.isSetMAP();
            case LIST -> logical.isSetLIST();
            case ENUM -> logical.isSetENUM();
            case DECIMAL -> logical.isSetDECIMAL();
            case DATE -> logical.isSetDATE();
            case TIME_MILLIS -> logical.isSetTIME() && logical.getTIME().unit.isSetMILLIS();
            case TIME_MICROS -> logical.isSetTIME() && logical.getTIME().unit.isSetMICROS();
            case TIMESTAMP_MILLIS ->
                logical.isSetTIMESTAMP() && logical.getTIMESTAMP().unit.isSetMILLIS();
            case TIMESTAMP_MICROS ->
                logical.isSetTIMESTAMP() && logical.getTIMESTAMP().unit.isSetMICROS();
            case INT_8, INT_16, INT_32, INT_64, UINT_8, UINT_16, UINT_32, UINT_64 ->
                logical.isSetINTEGER()
                        && converted
                                .name()
                                .equals((logical.getINTEGER().isSigned ? "INT_" : "UINT_")
                                        + logical.getINTEGER().bitWidth);
            case JSON -> logical.isSetJSON();
            case BSON -> logical.isSetBSON();
            case INTERVAL -> logical.isSetUNKNOWN();
        };
    }
}
