package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;

/** The statistics in the six maps of a file that Iceberg's classes describe. */
record IcebergMetrics(ContentFile<?> file) implements FileMetrics.Source {
    @Override
    public long values(int fieldId) {
        return count(file.valueCounts(), fieldId);
    }

    @Override
    public long nulls(int fieldId) {
        return count(file.nullValueCounts(), fieldId);
    }

    @Override
    public long nans(int fieldId) {
        return count(file.nanValueCounts(), fieldId);
    }

    @Override
    public long bytes(int fieldId) {
        return count(file.columnSizes(), fieldId);
    }

    @Override
    public @Nullable ByteString lower(int fieldId) {
        return bound(file.lowerBounds(), fieldId);
    }

    @Override
    public @Nullable ByteString upper(int fieldId) {
        return bound(file.upperBounds(), fieldId);
    }

    @Override
    public boolean namesColumnBetween(int above, int below) {
        return namesBetween(file.valueCounts(), above, below) || namesBetween(file.lowerBounds(), above, below);
    }

    private static boolean namesBetween(@Nullable Map<Integer, ?> statistic, int above, int below) {
        for (int fieldId : statistic == null ? Set.<Integer>of() : statistic.keySet()) {
            if (fieldId > above && fieldId < below) {
                return true;
            }
        }
        return false;
    }

    private static long count(@Nullable Map<Integer, Long> counts, int fieldId) {
        Long count = counts == null ? null : counts.get(fieldId);
        if (count != null && count < 0) {
            throw Failure.INVALID.because("a count for column " + fieldId + " is negative");
        }
        return count == null ? UNCOUNTED : count;
    }

    private static @Nullable ByteString bound(@Nullable Map<Integer, ByteBuffer> bounds, int fieldId) {
        ByteBuffer buffer = bounds == null ? null : bounds.get(fieldId);
        return buffer == null ? null : ByteString.copyFrom(buffer.duplicate());
    }
}
