package io.tallyhouse.data.pruning;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.model.catalog.Partitions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * The encoded partitions that a filter allows, going by the spec's first field alone. It lets a scan of recent days jump
 * over all the older ones. It holds at least those that {@link Filing} would let pass.
 */
record LeadingRanges(ImmutableRangeSet<Position> ranges) {
    record Position(ByteString bytes) implements Comparable<Position> {
        @Override
        public int compareTo(Position other) {
            return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
        }
    }

    /** No field's encoding starts with it. */
    private static final ByteString PAST_EVERY_FIELD = ByteString.fromHex("ff");

    /** A mirror turns the years round but not their months, and a time may be filed in the neighbouring year. */
    private static final long MIRROR_MARGIN = 24;

    static final LeadingRanges NONE = new LeadingRanges(ImmutableRangeSet.of());
    static final LeadingRanges ALL = new LeadingRanges(ImmutableRangeSet.of(encoded(null, null)));

    private static final Set<Type.TypeID> ORDERED =
            Set.of(Type.TypeID.INTEGER, Type.TypeID.LONG, Type.TypeID.DATE, Type.TypeID.TIMESTAMP, Type.TypeID.STRING);

    static LeadingRanges of(Filing filing, Comparison test) {
        Derivation field = filing.derivation();
        Derivation term = test.derivation();
        List<Range<Position>> ranges = new ArrayList<>();
        if (filing.isLookUp(test)) {
            filing.buckets(test).forEach(bucket -> ranges.add(encoded(bucket, bucket)));
        } else if (term == null
                ? field.kind() != Derivation.Kind.BUCKET
                        && ORDERED.contains(field.source().typeId())
                : filing.isTerm(test) || (field.isPeriod() && field.isSame(term))) {
            Collection<Object> values = test.constants().stream()
                    .map(constant -> term == null ? Objects.requireNonNull(field.apply(constant)) : constant)
                    .toList();
            switch (test.operation()) {
                case EQ, IN -> values.forEach(value -> ranges.addAll(near(filing, value, value)));
                case LT, LT_EQ -> values.forEach(value -> ranges.addAll(near(filing, null, value)));
                case GT, GT_EQ -> values.forEach(value -> ranges.addAll(near(filing, value, null)));
                default -> ranges.add(encoded(null, null));
            }
        } else {
            return ALL;
        }
        ByteString nulls = ByteString.copyFrom(Partitions.encodeLeading(null));
        ranges.add(Range.closedOpen(new Position(nulls), new Position(nulls.concat(PAST_EVERY_FIELD))));
        for (Range<Long> zone : filing.doubtful()) {
            ranges.add(encoded(
                    zone.hasLowerBound() ? zone.lowerEndpoint() : null,
                    zone.hasUpperBound() ? zone.upperEndpoint() : null));
        }
        return new LeadingRanges(ImmutableRangeSet.unionOf(ranges));
    }

    LeadingRanges and(LeadingRanges other) {
        return new LeadingRanges(ranges.intersection(other.ranges));
    }

    LeadingRanges or(LeadingRanges other) {
        return new LeadingRanges(ranges.union(other.ranges));
    }

    Optional<ByteString> firstFrom(ByteString partition) {
        ImmutableRangeSet<Position> rest = ranges.subRangeSet(Range.atLeast(new Position(partition)));
        return rest.isEmpty()
                ? Optional.empty()
                : Optional.of(rest.span().lowerEndpoint().bytes());
    }

    /** A time may be filed one period off. A truncated int that is shown as the least int is stored below it. */
    private static List<Range<Position>> near(Filing filing, @Nullable Object least, @Nullable Object greatest) {
        Derivation field = filing.derivation();
        long above = field.isPeriod() ? 1 : 0;
        long below = field.kind() == Derivation.Kind.TRUNCATE ? field.width() - 1 : above;
        Range<Position> own = encoded(shifted(least, -below), shifted(greatest, above));
        return filing.mixesEras()
                ? List.of(
                        own,
                        encoded(mirrored(filing, greatest, -MIRROR_MARGIN), mirrored(filing, least, MIRROR_MARGIN)))
                : List.of(own);
    }

    private static @Nullable Object mirrored(Filing filing, @Nullable Object period, long margin) {
        return period instanceof Number number ? (Object) (filing.mirror(number.longValue()) + margin) : null;
    }

    private static @Nullable Object shifted(@Nullable Object value, long by) {
        return value instanceof Number number ? (Object) LongMath.saturatedAdd(number.longValue(), by) : value;
    }

    /** Both ends are included, and a missing one is open. */
    private static Range<Position> encoded(@Nullable Object least, @Nullable Object greatest) {
        ByteString from = least == null ? ByteString.EMPTY : ByteString.copyFrom(Partitions.encodeLeading(least));
        ByteString last = greatest == null ? ByteString.EMPTY : ByteString.copyFrom(Partitions.encodeLeading(greatest));
        return Range.closedOpen(new Position(from), new Position(last.concat(PAST_EVERY_FIELD)));
    }
}
