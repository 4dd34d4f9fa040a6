package io.tallyhouse.data.parquet;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** A Parquet data file as Iceberg describes one. Iceberg's own builder makes an Avro schema for each file. */
public record MeasuredFile(
        String location,
        int specId,
        StructLike partition,
        long fileSizeInBytes,
        Metrics metrics,
        List<Long> splitOffsets)
        implements DataFile {

    @Override
    @SuppressWarnings("deprecation")
    public CharSequence path() {
        return location;
    }

    @Override
    public FileFormat format() {
        return FileFormat.PARQUET;
    }

    @Override
    public long recordCount() {
        return metrics.recordCount();
    }

    @Override
    public Map<Integer, Long> columnSizes() {
        return metrics.columnSizes();
    }

    @Override
    public Map<Integer, Long> valueCounts() {
        return metrics.valueCounts();
    }

    @Override
    public Map<Integer, Long> nullValueCounts() {
        return metrics.nullValueCounts();
    }

    @Override
    public Map<Integer, Long> nanValueCounts() {
        return metrics.nanValueCounts();
    }

    @Override
    public Map<Integer, ByteBuffer> lowerBounds() {
        return metrics.lowerBounds();
    }

    @Override
    public Map<Integer, ByteBuffer> upperBounds() {
        return metrics.upperBounds();
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return null;
    }

    @Override
    public @Nullable Long pos() {
        return null;
    }

    @Override
    public DataFile copy() {
        return this;
    }

    @Override
    public DataFile copyWithoutStats() {
        return this;
    }
}
