package io.tallyhouse.catalog.table.state;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.Partitions;
import java.util.Comparator;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.BoundLiteralPredicate;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.types.Type;

/**
 * The encoded partitions {@code [from, to)} that a filter allows, going by the spec's first field alone. It lets a
 * scan of recent days jump over all the older ones.
 */
record LeadingRange(ByteString from, ByteString to) {
    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();
    private static final BinaryOperator<ByteString> MIN = BinaryOperator.minBy(ORDER);
    private static final BinaryOperator<ByteString> MAX = BinaryOperator.maxBy(ORDER);
    private static final LeadingRange ALL = new LeadingRange(ByteString.EMPTY, ByteString.fromHex("ff"));

    /** The types whose encoding sorts exactly as Iceberg compares them. */
    private static final Set<Type.TypeID> ORDERED =
            Set.of(Type.TypeID.INTEGER, Type.TypeID.LONG, Type.TypeID.DATE, Type.TypeID.TIMESTAMP, Type.TypeID.STRING);

    static LeadingRange of(Expression bound, int fieldId) {
        return switch (bound) {
            case And both -> of(both.left(), fieldId).intersect(of(both.right(), fieldId));
            case Or either -> of(either.left(), fieldId).span(of(either.right(), fieldId));
            case BoundLiteralPredicate<?> test
            when test.ref().fieldId() == fieldId
                    && ORDERED.contains(test.ref().type().typeId()) ->
                ofComparison(test.op(), Partitions.encodeLeading(test.literal().value()));
            default -> ALL;
        };
    }

    boolean startsAfter(ByteString partition) {
        return ORDER.compare(partition, from) < 0;
    }

    boolean endsBefore(ByteString partition) {
        return ORDER.compare(partition, to) >= 0;
    }

    private static LeadingRange ofComparison(Expression.Operation comparison, byte[] value) {
        LeadingRange equal = new LeadingRange(ByteString.copyFrom(value), ByteString.copyFrom(Key.after(value)));
        return switch (comparison) {
            case EQ -> equal;
            case GT, GT_EQ -> new LeadingRange(equal.from, ALL.to);
            case LT, LT_EQ -> new LeadingRange(ALL.from, equal.to);
            default -> ALL;
        };
    }

    private LeadingRange intersect(LeadingRange other) {
        return new LeadingRange(MAX.apply(from, other.from), MIN.apply(to, other.to));
    }

    private LeadingRange span(LeadingRange other) {
        return new LeadingRange(MIN.apply(from, other.from), MAX.apply(to, other.to));
    }
}
