package io.tallyhouse.data.pruning;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.model.catalog.ColumnMetrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one column's values in some rows.
 *
 * @param span where those lie that are neither null nor NaN; null if there are none
 */
record KnownValues(boolean mayBeNull, Nans nans, @Nullable Span span) {
    enum Nans {
        NONE,
        /** Nothing says, and the span is open or only our own reader asks. */
        UNCOUNTED,
        /** A file or partition that engines are given has some, or does not count them. */
        SOME
    }

    /**
     * A missing end is open, and both ends are included.
     *
     * @param isPrefix whether it reaches past {@code upper} to all that start with it
     */
    record Span(@Nullable Object lower, @Nullable Object upper, boolean isPrefix) {}

    static final KnownValues ANY = new KnownValues(true, Nans.UNCOUNTED, new Span(null, null, false));
    static final KnownValues NULLS = new KnownValues(true, Nans.NONE, null);

    static KnownValues exactly(Object value) {
        return NaNUtil.isNaN(value) ? new KnownValues(false, Nans.SOME, null) : between(value, value);
    }

    static KnownValues between(@Nullable Object lower, @Nullable Object upper) {
        return new KnownValues(false, Nans.NONE, new Span(lower, upper, false));
    }

    static KnownValues startingWith(Object prefix) {
        return new KnownValues(false, Nans.NONE, new Span(prefix, prefix, true));
    }

    /** @param column {@link TrustedMetrics} */
    static KnownValues of(ColumnMetrics column, Type type) {
        boolean isBounded = column.hasLower() || column.hasUpper();
        boolean hasNoOthers = !isBounded
                && column.hasValueCount()
                && column.getNullCount() + column.getNanCount() == column.getValueCount();
        boolean isFloating = type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
        boolean mayHaveNans = column.hasNanCount() ? column.getNanCount() > 0 : isFloating && !hasNoOthers;
        return new KnownValues(
                !column.hasNullCount() || column.getNullCount() > 0,
                mayHaveNans ? Nans.SOME : Nans.NONE,
                hasNoOthers
                        ? null
                        : new Span(
                                column.hasLower() ? decode(column.getLower(), type) : null,
                                column.hasUpper() ? decode(column.getUpper(), type) : null,
                                false));
    }

    /** What a transform makes of them. */
    KnownValues through(Derivation derivation) {
        return switch (derivation.kind()) {
            case IDENTITY -> this;
            case VOID -> NULLS;
            case BUCKET -> new KnownValues(mayBeNull, nans, span == null ? null : ANY.span());
            default ->
                new KnownValues(
                        mayBeNull,
                        nans,
                        span == null
                                ? null
                                : new Span(
                                        derivation.apply(span.lower()),
                                        derivation.apply(span.upper()),
                                        span.isPrefix()));
        };
    }

    private static Object decode(ByteString bound, Type type) {
        return type.typeId() == Type.TypeID.STRING
                ? bound.toStringUtf8()
                : Conversions.fromByteBuffer(type, bound.asReadOnlyByteBuffer());
    }
}
