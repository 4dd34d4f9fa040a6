package io.tallyhouse.data.pruning;

import static io.tallyhouse.data.pruning.EveryEdgeTest.schema;
import static io.tallyhouse.data.pruning.EveryEdgeTest.spec;
import static io.tallyhouse.data.pruning.EveryEdgeTest.tuple;
import static org.apache.iceberg.expressions.Expressions.and;
import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.greaterThanOrEqual;
import static org.apache.iceberg.expressions.Expressions.in;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.apache.iceberg.expressions.Expressions.notEqual;
import static org.apache.iceberg.expressions.Expressions.startsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** That filters do prune, and what {@link EveryEdgeTest} leaves out: odd constants and faulty statistics. */
class FilterTest {
    @Test
    void keepsOnlyThePartitionsThatCanMatch() {
        Expression twoDays = and(greaterThanOrEqual("v", "1970-01-11T00:00:00"), lessThan("v", "1970-01-13T00:00:00"));

        assertThat(kept("timestamp", "day", twoDays, 9, 10, 11, 12)).containsExactly(10, 11);
        assertThat(kept("timestamp", "day", equal(Expressions.day("v"), 10), 9, 10, 11, null))
                .containsExactly(10);
        assertThat(kept("date", "month", equal("v", "1970-03-31"), 1, 2, 3, null))
                .containsExactly(2);
        assertThat(kept("int", "truncate[100]", greaterThan("v", 199), 0, 100, 200, null))
                .containsExactly(200);
        assertThat(kept("long", "bucket[16]", equal("v", 34), 2, 3, 4, null)).containsExactly(3);
        assertThat(kept("long", "bucket[16]", equal(Expressions.bucket("v", 16), 4), 3, 4))
                .containsExactly(4);
        assertThat(kept("string", "truncate[3]", startsWith("v", "#🚀"), "#", "#ab", "#🚀u", "#🚁u"))
                .containsExactly("#🚀u");
        assertThat(kept("string", "identity", isNull("v"), "", null)).containsExactly((Object) null);
    }

    @Test
    void jumpsOverOlderDaysAndReadsNoStatisticsOfAWholeOne() {
        Type type = Types.TimestampType.withZone();
        PartitionFilter recent = Filter.of(schema(type), greaterThan("v", 20_000 * EdgeValues.DAY))
                .partitions(spec(type, "day"));

        assertThat(recent.firstCandidateFrom(Partitions.encode(spec(type, "day"), tuple(5))))
                .contains(Partitions.encode(spec(type, "day"), tuple(19_999)));
        assertThat(recent.allMatch(tuple(20_000))).isFalse();
        assertThat(recent.allMatch(tuple(20_001))).isTrue();
    }

    @Test
    void aConstantNeedNotBeAValueOfItsColumn() {
        BigDecimal one = new BigDecimal("1.0");
        BigDecimal more = new BigDecimal("1.1");

        assertThat(matching("int", lessThan("v", 3_000_000_000L), 5, null)).containsExactly(5);
        assertThat(matching("int", notEqual("v", 3_000_000_000L), Integer.MAX_VALUE, 5, null))
                .containsExactly(Integer.MAX_VALUE, 5);
        assertThat(matching("float", greaterThan("v", 1e300), Float.MAX_VALUE, Float.POSITIVE_INFINITY))
                .containsExactly(Float.POSITIVE_INFINITY);
        assertThat(matching("double", equal("v", 5), 5.0, 6.0)).containsExactly(5.0);
        assertThat(matching("decimal(3,1)", in("v", "1", "1.05", "7000"), one, more))
                .containsExactly(one);
        assertThat(matching("decimal(3,1)", lessThan("v", 1.04), one, more)).containsExactly(one);
        assertThat(matching("decimal(3,1)", greaterThan("v", "1.06"), one, more))
                .containsExactly(more);
        assertThat(matching("timestamp", lessThan("v", "1970-01-01T00:00:00.0000005"), 0L, 1L))
                .containsExactly(0L);
        assertThat(matching("timestamptz", equal("v", "1970-01-01T01:00:00+01:00"), 0L, EdgeValues.HOUR))
                .containsExactly(0L);
    }

    @Test
    void refusesAConstantOfAnotherKind() {
        assertThatThrownBy(() -> filter("long", equal("v", "7"))).hasMessageContaining("7 is not a value of type long");
        assertThatThrownBy(() -> filter("string", startsWith("v", "\ud83d")))
                .hasMessageContaining("not a value of type string");
        assertThatThrownBy(() -> filter("decimal(3,1)", equal("v", "1e-999999999")))
                .hasMessageContaining("not a value");
    }

    @Test
    void trustsUuidBoundsOnlyOfOneRowGroup() {
        FileEntry.Builder file = file("uuid", uuid("2b"), uuid("d4")).addSplitOffsets(4);

        assertThat(filter("uuid", equal("v", uuid("7f"))).files().test(file.build()))
                .isTrue();
        assertThat(filter("uuid", equal("v", uuid("ff"))).files().test(file.build()))
                .isFalse();
        assertThat(filter("uuid", equal("v", uuid("ff")))
                        .files()
                        .test(file.addSplitOffsets(900).build()))
                .isTrue();
    }

    @Test
    void keepsAFileWhoseStatisticsAreFaulty() {
        FileEntry.Builder uncounted = file("double", 1.0, 2.0).setStatisticsProved(true);
        FileEntry.Builder sound = uncounted.clone();
        sound.getColumnsBuilder(0).setNanCount(0);
        FileEntry.Builder halfBounded = sound.clone();
        halfBounded.getColumnsBuilder(0).clearUpper();
        FileEntry.Builder withNan = sound.clone();
        withNan.getColumnsBuilder(0).setNanCount(1);

        for (Expression none : List.of(isNull("v"), lessThan("v", 0.5), greaterThan("v", 2.5))) {
            assertThat(filter("double", none).files().test(sound.build())).isFalse();
        }
        assertThat(filter("double", isNull("v"))
                        .files()
                        .test(sound.clone().setRecordCount(4).build()))
                .isTrue();
        assertThat(filter("double", lessThan("v", 0.5)).files().test(halfBounded.build()))
                .isTrue();
        assertThat(List.of(withNan.build(), uncounted.build()))
                .allMatch(filter("double", greaterThan("v", 2.5)).files());
        assertThat(filter("long", equal("v", 5))
                        .files()
                        .test(file("long", 9L, 1L).build()))
                .isTrue();
        assertThat(filter("long", equal("v", 5)).files().test(sound.build())).isTrue();
    }

    private static List<Object> kept(String type, String transform, Expression expression, Object... partitions) {
        PartitionFilter filter = filter(type, expression).partitions(spec(Types.fromPrimitiveString(type), transform));
        return Stream.of(partitions)
                .filter(value -> filter.mayMatch(tuple(value)))
                .toList();
    }

    private static List<Object> matching(String type, Expression expression, Object... values) {
        Filter sent = Filter.parse(
                schema(Types.fromPrimitiveString(type)),
                filter(type, expression).toJson());
        return Stream.of(values).filter(value -> sent.rows().test(tuple(value))).toList();
    }

    private static Filter filter(String type, Expression expression) {
        return Filter.of(schema(Types.fromPrimitiveString(type)), expression);
    }

    private static FileEntry.Builder file(String typeName, Object lower, Object upper) {
        Type type = Types.fromPrimitiveString(typeName);
        return FileEntry.newBuilder()
                .setRecordCount(3)
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(1)
                        .setOrder(Bounds.orderOf(type))
                        .setValueCount(3)
                        .setNullCount(0)
                        .setLower(ByteString.copyFrom(Conversions.toByteBuffer(type, lower)))
                        .setUpper(ByteString.copyFrom(Conversions.toByteBuffer(type, upper))));
    }

    private static UUID uuid(String first) {
        return UUID.fromString(first + "000000-0000-0000-0000-000000000000");
    }
}
