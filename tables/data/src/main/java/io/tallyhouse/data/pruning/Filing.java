package io.tallyhouse.data.pruning;

import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.data.partition.Derivation.Kind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/**
 * What the value of one partition field says of its column, whichever writer filed the rows. It works from the partition
 * back to the rows, so no filter's constant is put through a transform that could overflow.
 */
final class Filing {
    /**
     * Beyond this many years from 1970 nothing is assumed. Hours that overflow wrap around to there, and release 0.1.0
     * put infinite dates of either sign and nulls in one file.
     */
    private static final long TRUSTED_YEARS = 190_000;

    /** Java's truncation of an int overflows for ordinary values once the width is above this. */
    private static final int TRUSTED_WIDTH = 1 << 30;

    private final Derivation derivation;
    private final List<Range<Long>> doubtful;
    private final List<KnownValues> inNull;

    /** Release 0.1.0 numbered years within their era here, so one file may hold the same months of 44 BC and AD 44. */
    private final boolean mixesEras;

    Filing(Derivation derivation, boolean mayBeOfFirstRelease) {
        this.mixesEras = mayBeOfFirstRelease
                && derivation.source().equals(Types.TimestampType.withZone())
                && (derivation.kind() == Kind.YEAR || derivation.kind() == Kind.MONTH);
        this.derivation = derivation;
        this.doubtful = doubtful(derivation);
        // Release 0.1.0 filed infinite times with the nulls.
        if (derivation.source().typeId() == Type.TypeID.TIMESTAMP) {
            this.inNull = List.of(
                    KnownValues.NULLS, KnownValues.exactly(-Long.MAX_VALUE), KnownValues.exactly(Long.MAX_VALUE));
        } else if (derivation.isPeriod()) {
            this.inNull = List.of(
                    KnownValues.NULLS, KnownValues.exactly(-Integer.MAX_VALUE), KnownValues.exactly(Integer.MAX_VALUE));
        } else {
            this.inNull = List.of(KnownValues.NULLS);
        }
    }

    Derivation derivation() {
        return derivation;
    }

    /** The partition values that may hold anything. */
    List<Range<Long>> doubtful() {
        return doubtful;
    }

    boolean mixesEras() {
        return mixesEras;
    }

    /** The same period of the year that has the same number in the other era. The year 0 is 1 BC. */
    long mirror(long period) {
        int perYear = derivation.kind() == Kind.MONTH ? 12 : 1;
        long year = Math.floorDiv(period, perYear) + Derivation.EPOCH_YEAR;
        return (1 - year - Derivation.EPOCH_YEAR) * perYear + Math.floorMod(period, perYear);
    }

    /** Whether the rows under a value of the field may match. */
    Predicate<@Nullable Object> mayMatch(Comparison test) {
        boolean inNullMay = inNull.stream().anyMatch(test::mayMatch);
        Predicate<Object> may;
        if (isTerm(test)) {
            may = partition -> test.mayMatchTerm(KnownValues.exactly(partition));
        } else if (isLookUp(test)) {
            may = buckets(test)::contains;
        } else {
            may = partition -> test.mayMatch(held(partition)) || (mixesEras && test.mayMatch(mirrored(partition)));
        }
        return partition -> partition == null ? inNullMay : may.test(partition);
    }

    boolean allMatch(@Nullable Object partition, Comparison test) {
        if (partition == null) {
            return inNull.stream().allMatch(test::allMatch);
        }
        return isTerm(test)
                ? test.allMatchTerm(KnownValues.exactly(partition))
                : test.allMatch(held(partition)) && (!mixesEras || test.allMatch(mirrored(partition)));
    }

    /** Whether pruning looks under a value of the field for every value from one to the other. Null is only itself. */
    boolean holds(@Nullable Object partition, @Nullable Object lower, @Nullable Object upper) {
        if (partition == null) {
            return inNull.stream().anyMatch(known -> includes(known, lower, upper));
        }
        if (derivation.kind() == Kind.BUCKET) {
            return Objects.equals(lower, upper) && partition.equals(derivation.apply(lower));
        }
        return includes(held(partition), lower, upper) || (mixesEras && includes(mirrored(partition), lower, upper));
    }

    private boolean includes(KnownValues known, @Nullable Object lower, @Nullable Object upper) {
        if (lower == null || upper == null) {
            return known.mayBeNull();
        }
        if (NaNUtil.isNaN(lower)) {
            return known.nans() != KnownValues.Nans.NONE;
        }
        KnownValues.Span span = known.span();
        Comparator<Object> order = ValueOrder.of(derivation.source());
        return span != null
                && (span.lower() == null || order.compare(span.lower(), lower) <= 0)
                && (span.upper() == null
                        || order.compare(upper, span.upper()) <= 0
                        || (span.isPrefix() && ValueOrder.startsWith(upper, span.upper())));
    }

    /** Whether the test is for certain values of a column that is bucketed. */
    boolean isLookUp(Comparison test) {
        return derivation.kind() == Kind.BUCKET
                && test.derivation() == null
                && (test.operation() == Operation.EQ || test.operation() == Operation.IN);
    }

    Set<Object> buckets(Comparison lookUp) {
        return lookUp.constants().stream().map(derivation::apply).collect(Collectors.toSet());
    }

    /** Whether the test is of this very bucket. */
    boolean isTerm(Comparison test) {
        Derivation term = test.derivation();
        return term != null && derivation.kind() == Kind.BUCKET && derivation.isSame(term);
    }

    private KnownValues mirrored(Object partition) {
        return held(Ints.saturatedCast(mirror((Integer) partition)));
    }

    private KnownValues held(Object partition) {
        if (partition instanceof Number number
                && doubtful.stream().anyMatch(zone -> zone.contains(number.longValue()))) {
            return KnownValues.ANY;
        }
        return switch (derivation.kind()) {
            case IDENTITY -> KnownValues.exactly(partition);
            case BUCKET -> KnownValues.between(null, null);
            case TRUNCATE -> truncatedTo(partition);
            case YEAR, MONTH, DAY, HOUR -> inPeriod((Integer) partition);
            case VOID -> KnownValues.ANY;
        };
    }

    private KnownValues truncatedTo(Object partition) {
        int width = derivation.width();
        return switch (partition) {
            case BigDecimal least ->
                KnownValues.between(least, least.add(BigDecimal.valueOf(width - 1, least.scale())));
            case Number least -> KnownValues.between(least.longValue(), least.longValue() + (width - 1));
            case ByteBuffer bytes ->
                bytes.remaining() < width ? KnownValues.exactly(bytes) : KnownValues.startingWith(bytes);
            // Counted in chars, of which a character may take two, so this errs towards a prefix.
            default ->
                partition.toString().length() < width
                        ? KnownValues.exactly(partition)
                        : KnownValues.startingWith(partition);
        };
    }

    /**
     * Before 1970, Iceberg's Java library files the last microsecond of a period's first second one period early, and
     * release 0.1.0 filed whole files after it. Until 0.11, that library filed all such times one period late.
     */
    private KnownValues inPeriod(int period) {
        boolean isExact = derivation.isDate() && derivation.kind() == Kind.DAY;
        long first = period <= 0 && !isExact ? period - 1 : period;
        long last = period < -1 && !derivation.isDate() ? period + 1 : period;
        return KnownValues.between(derivation.startOf(first), derivation.startOf(last + 1) - 1);
    }

    private static List<Range<Long>> doubtful(Derivation derivation) {
        if (derivation.isPeriod()) {
            long days = TRUSTED_YEARS * 365;
            long limit = derivation.period(derivation.isDate() ? days : days * Derivation.DAY_MICROS);
            return List.of(Range.lessThan(-limit), Range.greaterThan(limit));
        }
        Type.TypeID type = derivation.source().typeId();
        if (derivation.kind() != Kind.TRUNCATE || (type != Type.TypeID.INTEGER && type != Type.TypeID.LONG)) {
            return List.of();
        }
        // Java wraps the least numbers around to the greatest, and a long may have been an int then.
        int width = derivation.width();
        long leastInt = width > TRUSTED_WIDTH ? Integer.MIN_VALUE : Integer.MAX_VALUE - width + 1L;
        return List.of(Range.closed(leastInt, (long) Integer.MAX_VALUE), Range.greaterThan(Long.MAX_VALUE - width));
    }
}
