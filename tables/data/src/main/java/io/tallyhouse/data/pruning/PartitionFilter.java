package io.tallyhouse.data.pruning;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** A filter, as it judges the partitions of one spec. */
public final class PartitionFilter {
    private record Field(int position, Filing filing) {
        @Nullable
        Object in(StructLike partition) {
            return partition.get(position, Object.class);
        }
    }

    private final PartitionSpec spec;
    private final boolean mayBeOfFirstRelease;
    private final Predicate<StructLike> someRows;
    private final Predicate<StructLike> allRows;
    private final LeadingRanges leading;

    PartitionFilter(Filter filter, PartitionSpec spec, boolean mayBeOfFirstRelease) {
        this.spec = spec;
        this.mayBeOfFirstRelease = mayBeOfFirstRelease;
        this.someRows = filter.predicate(this::mayMatch);
        this.allRows = filter.predicate(this::allMatch);
        this.leading = filter.fold(
                this::leading, LeadingRanges::and, LeadingRanges::or, LeadingRanges.ALL, LeadingRanges.NONE);
    }

    public boolean mayMatch(StructLike partition) {
        return someRows.test(partition);
    }

    /** Whether the files' own statistics could rule none of them out, so that they need not be read. */
    public boolean allMatch(StructLike partition) {
        return allRows.test(partition);
    }

    /** The least encoded partition from this one on that its first value does not rule out. */
    public Optional<ByteString> firstCandidateFrom(ByteString encoded) {
        return leading.firstFrom(encoded);
    }

    private Predicate<StructLike> mayMatch(Comparison test) {
        Predicate<StructLike> byEveryField = _ -> true;
        for (Field field : fieldsOf(test)) {
            Predicate<@Nullable Object> may = field.filing().mayMatch(test);
            byEveryField = byEveryField.and(partition -> may.test(field.in(partition)));
        }
        return byEveryField;
    }

    private Predicate<StructLike> allMatch(Comparison test) {
        List<Field> fields = fieldsOf(test);
        return partition -> fields.stream().anyMatch(field -> field.filing().allMatch(field.in(partition), test));
    }

    private LeadingRanges leading(Comparison test) {
        List<Field> fields = fieldsOf(test);
        return fields.isEmpty() || fields.getFirst().position() > 0
                ? LeadingRanges.ALL
                : LeadingRanges.of(fields.getFirst().filing(), test);
    }

    private List<Field> fieldsOf(Comparison test) {
        List<Field> fields = new ArrayList<>();
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            if (field.sourceId() == test.fieldId()
                    && !field.transform().isVoid()
                    && test.columnType().equals(spec.schema().findType(field.sourceId()))) {
                fields.add(new Field(
                        position,
                        new Filing(new Derivation(field.transform(), test.columnType()), mayBeOfFirstRelease)));
            }
        }
        return fields;
    }
}
