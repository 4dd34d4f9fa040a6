package io.tallyhouse.data.pruning;

import static org.apache.iceberg.expressions.Expression.Operation.EQ;
import static org.apache.iceberg.expressions.Expression.Operation.GT;
import static org.apache.iceberg.expressions.Expression.Operation.GT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.IN;
import static org.apache.iceberg.expressions.Expression.Operation.LT;
import static org.apache.iceberg.expressions.Expression.Operation.LT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.NOT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.NOT_IN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.UnboundTerm;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;
import org.junit.jupiter.api.Test;

/** Every type, transform and operator, with every pair of edge values as the row and the constant. */
class EveryEdgeTest {
    private static final List<String> TRANSFORMS = List.of(
            "identity",
            "bucket[4]",
            "truncate[1]",
            "truncate[3]",
            "truncate[100]",
            "truncate[2000000000]",
            "year",
            "month",
            "day",
            "hour");

    private record Case(Expression expression, Predicate<Object> model) {
        /** By way of JSON, as the catalog gets it. */
        Filter on(Type type) {
            return Filter.parse(
                    schema(type), Filter.of(schema(type), expression).toJson());
        }
    }

    @Test
    void rowsMatchExactlyAsInTheModel() {
        for (Type type : EdgeValues.TYPES) {
            for (Case test : cases(type)) {
                Predicate<StructLike> rows = test.on(type).rows();
                assertThat(values(type).stream()
                                .filter(value -> rows.test(tuple(value)))
                                .toList())
                        .as("%s on %s", test.expression(), type)
                        .isEqualTo(values(type).stream().filter(test.model()).toList());
            }
        }
    }

    @Test
    void statisticsHideNoRow() {
        for (Type type : EdgeValues.TYPES) {
            for (Case test : cases(type)) {
                Predicate<FileEntry> files = test.on(type).files();
                for (Object match : values(type).stream().filter(test.model()).toList()) {
                    assertThat(values(type).stream().filter(other -> !files.test(file(type, match, other))))
                            .as("%s hides %s %s beside these", test.expression(), type, match)
                            .isEmpty();
                }
            }
        }
    }

    @Test
    void partitionsHideNoRowWhoeverFiledIt() {
        for (Type type : EdgeValues.TYPES) {
            List<Case> cases = cases(type);
            for (String transform : transforms(type)) {
                for (Case test : cases) {
                    Found found = new Found(type, transform, test);
                    for (Object value :
                            values(type).stream().filter(test.model()).toList()) {
                        found.under(ours(type, transform).apply(value), value);
                        found.under(icebergs(type, transform).apply(value), value);
                    }
                }
            }
        }
    }

    @Test
    void anIntIsFoundAfterItsColumnIsWidened() {
        Type narrow = Types.IntegerType.get();
        for (String transform : transforms(narrow)) {
            for (Case test : cases(Types.LongType.get())) {
                Found found = new Found(Types.LongType.get(), transform, test);
                for (Object value : EdgeValues.of(narrow)) {
                    if (test.model().test(value)) {
                        found.under(ours(narrow, transform).apply(value), value);
                        found.under(icebergs(narrow, transform).apply(value), value);
                    }
                }
            }
        }
    }

    @Test
    void aWholePeriodIsFoundUnderThePartitionOfAnyOfItsRows() {
        Type type = Types.TimestampType.withoutZone();
        for (String transform : List.of("year", "month", "day", "hour")) {
            Derivation ours = ours(type, transform);
            for (Case test : cases(type)) {
                Found found = new Found(type, transform, test);
                for (Object value :
                        EdgeValues.of(type).stream().filter(test.model()).toList()) {
                    EdgeValues.of(type).stream()
                            .filter(first -> Objects.equals(ours.apply(first), ours.apply(value)))
                            .forEach(first ->
                                    found.under(icebergs(type, transform).apply(first), value));
                    if (Math.abs((Long) value) == Long.MAX_VALUE) {
                        found.under(null, value);
                    }
                }
            }
        }
    }

    @Test
    void aFilterOnATransformHidesNoRow() {
        for (Type type : EdgeValues.TYPES) {
            for (String term : transforms(type)) {
                Derivation derive = ours(type, term);
                List<Object> constants = EdgeValues.of(type).stream()
                        .map(derive::apply)
                        .distinct()
                        .limit(8)
                        .toList();
                UnboundTerm<Object> asked = Expressions.transform("v", transform(term));
                for (Case onTerm : comparisons(asked, constants)) {
                    Case test = new Case(
                            onTerm.expression(), value -> onTerm.model().test(derive.apply(value)));
                    List<Object> matches =
                            values(type).stream().filter(test.model()).toList();
                    Predicate<FileEntry> files = test.on(type).files();
                    assertThat(matches)
                            .as("%s", test.expression())
                            .allMatch(value -> files.test(file(type, value, value)));
                    for (String transform : transforms(type)) {
                        Found found = new Found(type, transform, test);
                        matches.forEach(
                                value -> found.under(ours(type, transform).apply(value), value));
                    }
                }
            }
        }
    }

    private static final class Found {
        private final PartitionSpec spec;
        private final PartitionFilter filter;
        private final Case test;

        Found(Type type, String transform, Case test) {
            this.spec = spec(type, transform);
            this.filter = test.on(type).partitions(spec);
            this.test = test;
        }

        void under(Object partition, Object value) {
            ByteString encoded = Partitions.encode(spec, tuple(partition));
            boolean isKept = filter.mayMatch(Partitions.values(spec, encoded))
                    && filter.firstCandidateFrom(encoded)
                            .filter(encoded::equals)
                            .isPresent();
            assertThat(isKept)
                    .withFailMessage(() -> "%s hides %s, filed under %s in %s of %s"
                            .formatted(test.expression(), value, partition, spec, spec.schema()))
                    .isTrue();
        }
    }

    private static List<Case> cases(Type type) {
        List<Case> cases = comparisons(Expressions.ref("v"), EdgeValues.of(type));
        cases.add(new Case(Expressions.isNull("v"), Objects::isNull));
        cases.add(new Case(Expressions.notNull("v"), Objects::nonNull));
        if (EdgeValues.of(type).stream().anyMatch(NaNUtil::isNaN)) {
            cases.add(new Case(Expressions.isNaN("v"), NaNUtil::isNaN));
            cases.add(new Case(Expressions.notNaN("v"), value -> !NaNUtil.isNaN(value)));
        }
        for (Object prefix : type.typeId() == Type.TypeID.STRING ? EdgeValues.of(type) : List.of()) {
            Predicate<Object> starts = value -> value.toString().startsWith(prefix.toString());
            cases.add(new Case(
                    Expressions.startsWith("v", prefix.toString()), value -> value != null && starts.test(value)));
            cases.add(new Case(
                    Expressions.notStartsWith("v", prefix.toString()), value -> value != null && !starts.test(value)));
        }
        return cases;
    }

    private static List<Case> comparisons(UnboundTerm<Object> term, List<Object> constants) {
        List<Case> cases = new ArrayList<>();
        Object other = constants.getFirst();
        for (Object constant :
                constants.stream().filter(value -> !NaNUtil.isNaN(value)).toList()) {
            for (Operation operation : List.of(LT, LT_EQ, GT, GT_EQ, EQ, NOT_EQ)) {
                cases.add(new Case(
                        Expressions.predicate(operation, term, List.of(constant)),
                        value -> holds(value, operation, constant)));
            }
            cases.add(new Case(
                    Expressions.predicate(IN, term, List.of(constant, other)),
                    value -> holds(value, EQ, constant) || holds(value, EQ, other)));
            cases.add(new Case(
                    Expressions.predicate(NOT_IN, term, List.of(constant, other)),
                    value -> holds(value, NOT_EQ, constant) && holds(value, NOT_EQ, other)));
        }
        return cases;
    }

    private static boolean holds(Object value, Operation operation, Object constant) {
        if (value == null || NaNUtil.isNaN(value)) {
            return value != null && operation == NOT_EQ;
        }
        int side = EdgeValues.compare(value, constant);
        return switch (operation) {
            case LT -> side < 0;
            case LT_EQ -> side <= 0;
            case GT -> side > 0;
            case GT_EQ -> side >= 0;
            case EQ -> side == 0;
            default -> side != 0;
        };
    }

    private static FileEntry file(Type type, Object... values) {
        List<Object> ordered = Stream.of(values)
                .filter(value -> value != null && !NaNUtil.isNaN(value))
                .sorted(EdgeValues::compare)
                .toList();
        ColumnMetrics.Builder column = ColumnMetrics.newBuilder()
                .setFieldId(1)
                .setOrder(Bounds.orderOf(type))
                .setValueCount(values.length)
                .setNullCount(Stream.of(values).filter(Objects::isNull).count());
        if (!ordered.isEmpty()) {
            column.setLower(ByteString.copyFrom(
                            Conversions.toByteBuffer(type, ordered.getFirst()).duplicate()))
                    .setUpper(ByteString.copyFrom(
                            Conversions.toByteBuffer(type, ordered.getLast()).duplicate()));
        }
        return FileEntry.newBuilder()
                .setRecordCount(values.length)
                .addSplitOffsets(4)
                .addColumns(column)
                .build();
    }

    private static List<Object> values(Type type) {
        List<Object> values = new ArrayList<>(EdgeValues.of(type));
        values.add(null);
        return values;
    }

    private static List<String> transforms(Type type) {
        return TRANSFORMS.stream()
                .filter(name -> transform(name).canTransform(type))
                .toList();
    }

    private static Derivation ours(Type type, String transform) {
        return new Derivation(transform(transform), type);
    }

    private static Function<Object, Object> icebergs(Type type, String transform) {
        return transform(transform).bind(type);
    }

    @SuppressWarnings("unchecked")
    private static Transform<Object, Object> transform(String name) {
        return (Transform<Object, Object>) Transforms.fromString(name);
    }

    static Schema schema(Type type) {
        return new Schema(Types.NestedField.optional(1, "v", type));
    }

    static PartitionSpec spec(Type type, String transform) {
        return PartitionSpecParser.fromJson(schema(type), """
                {"spec-id": 0, "fields": [{"name": "p", "transform": "%s", "source-id": 1, "field-id": 1000}]}""".formatted(transform));
    }

    static StructLike tuple(Object value) {
        return new Partition(Arrays.asList(value));
    }
}
