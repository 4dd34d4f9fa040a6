package io.tallyhouse.data.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Bounds;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** Converts between Iceberg's generic records, which programs use, and rows as the Parquet reader and writer have them. */
public final class Records {
    private Records() {}

    public static StructLike toRow(Types.StructType type, StructLike record) {
        // Values are taken by position.
        if (record instanceof Record named
                && !named.struct().equals(type)
                && !names(named.struct()).equals(names(type))) {
            throw Failure.INVALID.because(
                    "a record has the fields %s, but its column has %s".formatted(names(named.struct()), names(type)));
        }
        List<@Nullable Object> values = new ArrayList<>(record.size());
        for (Types.NestedField field : type.fields()) {
            values.add(stored(field.type(), record.get(values.size(), Object.class)));
        }
        return new Struct(values);
    }

    public static Record fromRow(Types.StructType type, StructLike row) {
        Record record = GenericRecord.create(type);
        for (int position = 0; position < row.size(); position++) {
            record.set(position, generic(type.fields().get(position).type(), row.get(position, Object.class)));
        }
        return record;
    }

    /** The row with text for its strings, as filters and partitions take it. */
    public static StructLike withText(Types.StructType type, StructLike row) {
        return new Struct(new AbstractList<>() {
            @Override
            public int size() {
                return row.size();
            }

            @Override
            public @Nullable Object get(int position) {
                Object value = row.get(position, Object.class);
                return switch (type.fields().get(position).type()) {
                    case Types.StringType text -> generic(text, value);
                    case Types.StructType struct when value != null -> withText(struct, (StructLike) value);
                    default -> value;
                };
            }
        });
    }

    private static @Nullable Object stored(Type type, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        return switch (type.typeId()) {
            case STRING -> utf8(((CharSequence) value).toString());
            case FIXED -> ByteBuffer.wrap((byte[]) value);
            case DATE -> Math.toIntExact(((LocalDate) value).toEpochDay());
            case TIME -> DateTimeUtil.microsFromTime((LocalTime) value);
            case TIMESTAMP ->
                ((Types.TimestampType) type).shouldAdjustToUTC()
                        ? DateTimeUtil.microsFromTimestamptz((OffsetDateTime) value)
                        : DateTimeUtil.microsFromTimestamp((LocalDateTime) value);
            case STRUCT -> toRow(type.asStructType(), (StructLike) value);
            case LIST, MAP -> convertEach(type, value, Records::stored);
            default -> value;
        };
    }

    private static List<String> names(Types.StructType struct) {
        return Lists.transform(struct.fields(), Types.NestedField::name);
    }

    private static ByteBuffer utf8(String text) {
        try {
            var _ = Utf8.encodedLength(text);
        } catch (IllegalArgumentException unpaired) {
            throw Failure.INVALID.because("a string has half of a surrogate pair, which UTF-8 cannot hold", unpaired);
        }
        return ByteBuffer.wrap(text.getBytes(UTF_8));
    }

    private static @Nullable Object generic(Type type, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        return switch (type.typeId()) {
            case STRING -> new String(ByteBuffers.toByteArray((ByteBuffer) value), UTF_8);
            case STRUCT -> fromRow(type.asStructType(), (StructLike) value);
            case LIST, MAP -> convertEach(type, value, Records::generic);
            case TIME -> {
                if (!Bounds.isTimeOfDay((Long) value)) {
                    throw Failure.UNSUPPORTED.because(
                            "a file holds a time that is not before 24:00:00; read or change it with SQL");
                }
                yield GenericDataUtil.internalToGeneric(type, value);
            }
            default -> GenericDataUtil.internalToGeneric(type, value);
        };
    }

    private static Object convertEach(
            Type type, Object container, BiFunction<Type, @Nullable Object, @Nullable Object> convert) {
        if (type instanceof Types.MapType map) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            ((Map<?, ?>) container)
                    .forEach((key, value) ->
                            entries.put(convert.apply(map.keyType(), key), convert.apply(map.valueType(), value)));
            return entries;
        }
        List<@Nullable Object> elements = new ArrayList<>();
        ((Collection<?>) container)
                .forEach(element -> elements.add(convert.apply(type.asListType().elementType(), element)));
        return elements;
    }
}
