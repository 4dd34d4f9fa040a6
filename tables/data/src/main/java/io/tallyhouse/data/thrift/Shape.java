package io.tallyhouse.data.thrift;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TEnum;
import shaded.parquet.org.apache.thrift.TFieldIdEnum;
import shaded.parquet.org.apache.thrift.TUnion;
import shaded.parquet.org.apache.thrift.meta_data.EnumMetaData;
import shaded.parquet.org.apache.thrift.meta_data.FieldMetaData;
import shaded.parquet.org.apache.thrift.meta_data.FieldValueMetaData;
import shaded.parquet.org.apache.thrift.meta_data.ListMetaData;
import shaded.parquet.org.apache.thrift.meta_data.StructMetaData;

/** What a value of Parquet's metadata must look like. It is taken from the generated classes, so it follows their release. */
public final class Shape {
    /** Thrift's constants, which Parquet's copy of it leaves out. */
    private static final byte REQUIRED = 1;

    private static final byte BOOL = 2;
    private static final byte BYTE = 3;
    private static final byte DOUBLE = 4;
    private static final byte I16 = 6;
    private static final byte I32 = 8;
    private static final byte I64 = 10;
    private static final byte STRING = 11;

    /** As the compact protocol numbers types. */
    final int wireType;

    /** A struct's by their ids, or at zero a list's element. */
    final @Nullable Shape[] parts;

    /** A bit for the id of each field that a struct must have. */
    final long required;

    /** A bit for each value of an enum. Zero for other types. */
    final long constants;

    final boolean isUnion;
    final boolean isText;

    private Shape(
            int wireType, @Nullable Shape[] parts, long required, long constants, boolean isUnion, boolean isText) {
        this.wireType = wireType;
        this.parts = parts;
        this.required = required;
        this.constants = constants;
        this.isUnion = isUnion;
        this.isText = isText;
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    public static Shape of(Class<? extends TBase> struct) {
        Map<? extends TFieldIdEnum, FieldMetaData> fields = FieldMetaData.getStructMetaDataMap((Class) struct);
        int lastId = fields.keySet().stream()
                .mapToInt(TFieldIdEnum::getThriftFieldId)
                .max()
                .orElse(0);
        @Nullable Shape[] parts = new Shape[lastId + 1];
        long required = 0;
        for (Map.Entry<? extends TFieldIdEnum, FieldMetaData> field : fields.entrySet()) {
            int id = field.getKey().getThriftFieldId();
            long bit = bit(id);
            parts[id] = of(field.getValue().valueMetaData);
            required |= field.getValue().requirementType == REQUIRED ? bit : 0;
        }
        return new Shape(Wire.STRUCT, parts, required, 0, TUnion.class.isAssignableFrom(struct), false);
    }

    private static Shape of(FieldValueMetaData value) {
        return switch (value) {
            case StructMetaData struct -> of(struct.structClass);
            case ListMetaData list -> new Shape(Wire.LIST, new Shape[] {of(list.elemMetaData)}, 0, 0, false, false);
            case EnumMetaData choice -> {
                long constants = 0;
                for (TEnum constant : choice.enumClass.getEnumConstants()) {
                    constants |= bit(constant.getValue());
                }
                yield new Shape(Wire.I32, new Shape[0], 0, constants, false, false);
            }
            default -> new Shape(wireType(value), new Shape[0], 0, 0, false, value.type == STRING && !value.isBinary());
        };
    }

    private static int wireType(FieldValueMetaData plain) {
        return switch (plain.type) {
            case BOOL -> Wire.TRUE;
            case BYTE -> Wire.BYTE;
            case I16 -> Wire.I16;
            case I32 -> Wire.I32;
            case I64 -> Wire.I64;
            case DOUBLE -> Wire.DOUBLE;
            case STRING -> Wire.BINARY;
            default -> throw new IllegalStateException("Parquet's metadata has a new kind of value: " + plain.type);
        };
    }

    private static long bit(int number) {
        checkState(number >= 0 && number < Long.SIZE, "Parquet's metadata has outgrown a word of bits");
        return 1L << number;
    }

    /** Whether generated code would keep a value that it has read. */
    boolean admits(long value) {
        return constants == 0 || (value >= 0 && value < Long.SIZE && (constants >>> value & 1) != 0);
    }
}
