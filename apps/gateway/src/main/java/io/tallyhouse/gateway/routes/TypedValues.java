package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Bounds;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Single values as Iceberg's specification writes them in JSON. */
public final class TypedValues {
    /** Longer than any decimal, whose parsing takes quadratic time. */
    private static final int MAX_DECIMAL_CHARS = 100;

    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

    private record Tuple(List<@Nullable Object> values) implements StructLike {
        @Override
        public int size() {
            return values.size();
        }

        @Override
        public <T> T get(int position, Class<T> javaClass) {
            return javaClass.cast(values.get(position));
        }

        @Override
        public <T> void set(int position, T value) {
            values.set(position, value);
        }
    }

    private TypedValues() {}

    /** In Iceberg's internal types. It also takes what JSON writers make of a whole or infinite float, and a day's number. */
    public static Object read(Type type, JsonNode value) {
        Type.TypeID id = type.typeId();
        if ((id == Type.TypeID.FLOAT || id == Type.TypeID.DOUBLE)
                && (value.isNumber() || NOT_FINITE.contains(value.asText()))) {
            return id == Type.TypeID.FLOAT ? (Object) (float) value.asDouble() : (Object) value.asDouble();
        }
        if (id == Type.TypeID.DATE && value.isInt()) {
            return value.intValue();
        }
        try {
            Object moment = value.isTextual() ? IsoValues.find(type, value.textValue()) : null;
            if (moment != null) {
                return moment;
            }
            if (id != Type.TypeID.DECIMAL || value.asText().length() <= MAX_DECIMAL_CHARS) {
                return SingleValueParser.fromJson(type, value);
            }
        } catch (IllegalArgumentException | DateTimeException mistyped) {
            throw notA(type, value);
        }
        throw notA(type, value);
    }

    public static StructLike partition(PartitionSpec spec, List<JsonNode> values) {
        List<Types.NestedField> fields = spec.partitionType().fields();
        if (values.size() != fields.size() && !(values.isEmpty() && spec.isUnpartitioned())) {
            throw Failure.INVALID.because("the partition has %d values, but spec %d has %d fields"
                    .formatted(values.size(), spec.specId(), fields.size()));
        }
        List<@Nullable Object> tuple = new ArrayList<>(values.size());
        for (int position = 0; position < values.size(); position++) {
            JsonNode value = values.get(position);
            tuple.add(value.isNull() ? null : read(fields.get(position).type(), value));
        }
        return new Tuple(tuple);
    }

    /** Leaves out a bound that is no value of the type, such as the time 24:00:00. */
    static void writeBound(String field, Type type, ByteString bound, JsonGenerator json) throws IOException {
        // A bound of a fixed column may be cut short.
        Type shown = type.typeId() == Type.TypeID.FIXED ? Types.BinaryType.get() : type;
        if (!Bounds.fits(shown, bound)) {
            return;
        }
        Object value = Conversions.fromByteBuffer(shown, bound.asReadOnlyByteBuffer());
        if (type.typeId() != Type.TypeID.TIME || Bounds.isTimeOfDay((Long) value)) {
            json.writeFieldName(field);
            SingleValueParser.toJson(shown, value, json);
        }
    }

    private static RequestException notA(Type type, JsonNode value) {
        return Failure.INVALID.because("a bound or partition value is not of type " + type + ": " + value);
    }
}
