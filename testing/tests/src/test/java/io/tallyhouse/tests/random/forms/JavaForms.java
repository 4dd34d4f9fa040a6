package io.tallyhouse.tests.random.forms;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Term;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;

/** The model's types, values and filters as the Java client takes and gives them. */
public final class JavaForms {
    private JavaForms() {}

    public static boolean canSpell(Type type, Object value) {
        return !Times.isEndOfDay(type, value);
    }

    /** The ids are the model's keys, which a table replaces with its own. */
    public static org.apache.iceberg.types.Type type(Type type) {
        List<Types.NestedField> fields = type.fields().stream()
                .map(field -> field.required()
                        ? Types.NestedField.required(field.key(), field.name(), type(field.type()))
                        : Types.NestedField.optional(field.key(), field.name(), type(field.type())))
                .toList();
        if (!type.kind().isNested()) {
            return Types.fromPrimitiveString(type.toString());
        }
        Types.NestedField first = fields.getFirst();
        Types.NestedField last = fields.getLast();
        return switch (type.kind()) {
            case LIST ->
                last.isRequired()
                        ? Types.ListType.ofRequired(last.fieldId(), last.type())
                        : Types.ListType.ofOptional(last.fieldId(), last.type());
            case MAP ->
                last.isRequired()
                        ? Types.MapType.ofRequired(first.fieldId(), last.fieldId(), first.type(), last.type())
                        : Types.MapType.ofOptional(first.fieldId(), last.fieldId(), first.type(), last.type());
            default -> Types.StructType.of(fields);
        };
    }

    public static Term term(SpecField field) {
        String source = field.source().toString();
        return Expressions.transform(
                source, Transforms.fromString(field.transform().toString()));
    }

    /** @param table the same struct, with the table's ids */
    public static Record record(Type struct, Types.StructType table, Row row) {
        Record record = GenericRecord.create(table);
        for (Field field : struct.fields()) {
            record.setField(field.name(), write(field.type(), table.fieldType(field.name()), row.get(field)));
        }
        return record;
    }

    public static Object read(Type type, Object value) {
        return switch (value) {
            case null -> null;
            case Record record -> {
                List<String> names = Lists.transform(record.struct().fields(), Types.NestedField::name);
                checkState(names.equals(Lists.transform(type.fields(), Field::name)), "%s is no %s", names, type);
                yield Row.of(type, field -> read(field.type(), record.getField(field.name())));
            }
            case List<?> list ->
                list.stream().map(each -> read(type.element().type(), each)).toList();
            case Map<?, ?> map -> {
                Map<Object, Object> entries = new HashMap<>();
                map.forEach((key, each) -> entries.put(
                        read(type.mapKey().type(), key), read(type.element().type(), each)));
                yield entries;
            }
            default -> readScalar(type.kind(), value);
        };
    }

    public static Expression filter(ModelFilter filter) {
        return switch (filter) {
            case ModelFilter.All _ -> Expressions.alwaysTrue();
            case ModelFilter.And(ModelFilter left, ModelFilter right) -> Expressions.and(filter(left), filter(right));
            case ModelFilter.Or(ModelFilter left, ModelFilter right) -> Expressions.or(filter(left), filter(right));
            case ModelFilter.Not(ModelFilter inner) -> Expressions.not(filter(inner));
            case ModelFilter.Check(Column column, ModelFilter.Op op, List<Object> constants) -> {
                Expression.Operation operation = Expression.Operation.valueOf(op.name());
                yield constants.isEmpty()
                        ? Expressions.predicate(operation, column.toString())
                        : Expressions.predicate(
                                operation,
                                column.toString(),
                                Lists.transform(constants, each -> constant(column.kind(), each)));
            }
        };
    }

    private static Object write(Type type, org.apache.iceberg.types.Type table, Object value) {
        return switch (value) {
            case null -> null;
            case Row row -> record(type, table.asStructType(), row);
            case List<?> list ->
                list.stream()
                        .map(each ->
                                write(type.element().type(), table.asListType().elementType(), each))
                        .toList();
            case Map<?, ?> map -> {
                Map<Object, Object> entries = new LinkedHashMap<>();
                map.forEach((key, each) -> entries.put(
                        writeScalar(type.mapKey().type().kind(), key),
                        write(type.element().type(), table.asMapType().valueType(), each)));
                yield entries;
            }
            default -> writeScalar(type.kind(), value);
        };
    }

    private static Object writeScalar(Kind kind, Object value) {
        return switch (kind) {
            case DATE -> LocalDate.ofEpochDay((Long) value);
            case TIME -> Times.time((Long) value);
            case TIMESTAMP -> Times.dateTime((Long) value);
            case TIMESTAMPTZ -> Times.dateTime((Long) value).atOffset(ZoneOffset.UTC);
            case FIXED -> ((Bytes) value).toArray();
            default -> constant(kind, value);
        };
    }

    private static Object constant(Kind kind, Object value) {
        return switch (kind) {
            case INT, DATE -> Math.toIntExact((Long) value);
            case FLOAT -> ((Double) value).floatValue();
            case UUID -> UUID.fromString(((Bytes) value).asUuid());
            case FIXED, BINARY -> ByteBuffer.wrap(((Bytes) value).toArray());
            default -> value;
        };
    }

    /** The casts check that each value has the class that Iceberg's records promise. */
    private static Object readScalar(Kind kind, Object value) {
        return switch (kind) {
            case BOOLEAN -> Boolean.class.cast(value);
            case INT -> ((Integer) value).longValue();
            case LONG -> Long.class.cast(value);
            case FLOAT -> ((Float) value).doubleValue();
            case DOUBLE -> Double.class.cast(value);
            case DECIMAL -> BigDecimal.class.cast(value);
            case DATE -> ((LocalDate) value).toEpochDay();
            case TIME -> Times.micros((LocalTime) value);
            case TIMESTAMP -> Times.micros((LocalDateTime) value);
            case TIMESTAMPTZ ->
                Times.micros(((OffsetDateTime) value)
                        .withOffsetSameInstant(ZoneOffset.UTC)
                        .toLocalDateTime());
            case STRING -> String.class.cast(value);
            case UUID -> Bytes.ofUuid(((UUID) value).toString());
            case FIXED -> Bytes.of((byte[]) value);
            case BINARY -> Bytes.of(ByteBuffers.toByteArray((ByteBuffer) value));
            case STRUCT, LIST, MAP -> throw new IllegalStateException(value + " is no " + kind);
        };
    }
}
