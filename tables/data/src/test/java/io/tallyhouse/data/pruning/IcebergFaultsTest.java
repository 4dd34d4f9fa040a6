package io.tallyhouse.data.pruning;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.data.partition.Partition;
import java.time.LocalDateTime;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.iceberg.util.StructLikeSet;
import org.junit.jupiter.api.Test;

/** Faults of Iceberg's Java library that need no file or metadata of ours. Each test fails once an upgrade fixes its fault. */
class IcebergFaultsTest {
    @Test
    void itFilesATimeBefore1970UnderTheDayBefore() {
        Type type = Types.TimestampType.withoutZone();
        LocalDateTime time = LocalDateTime.parse("1964-08-20T00:00:00.999999");
        long micros = DateTimeUtil.microsFromTimestamp(time);
        int day = Math.toIntExact(time.toLocalDate().toEpochDay());

        assertThat(new Derivation(Transforms.day(), type).apply(micros)).isEqualTo(day);
        assertThat(Transforms.<Long>day().bind(type).apply(micros)).isEqualTo(day - 1);
    }

    @Test
    void itSkipsAnOrdinaryPartitionWhenAConstantOverflows() {
        PartitionSpec spec = PartitionSpec.builderFor(new Schema(optional(1, "v", Types.IntegerType.get())))
                .truncate("v", 100)
                .build();
        Expression projected =
                Projections.inclusive(spec).project(Expressions.greaterThanOrEqual("v", -Integer.MAX_VALUE));

        assertThat(new Evaluator(spec.partitionType(), projected).eval(new Partition(List.of(0))))
                .isFalse();
    }

    @Test
    void itsSetOfDeletedKeysTellsANullStructFromAStructOfNulls() {
        Types.StructType inner = Types.StructType.of(optional(2, "k", Types.IntegerType.get()));
        Types.StructType key = Types.StructType.of(optional(1, "s", inner));
        Record nullStruct = GenericRecord.create(key);
        StructLikeSet deleted = StructLikeSet.create(key);
        deleted.add(nullStruct.copy("s", GenericRecord.create(inner)));

        assertThat(deleted.contains(nullStruct)).isFalse();
    }
}
