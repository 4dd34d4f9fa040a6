package io.tallyhouse.iceberg.compat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/**
 * Iceberg's Java library takes a NaN partition for greater than any constant, but a manifest's ranges leave it out. So a scan
 * could read a data file for the sake of its manifest's other partitions, and skip the manifest of that file's deletes.
 */
public final class NanRanges {
    private NanRanges() {}

    /** The manifest's ranges. Those of deletes reach to infinity wherever they have a NaN. */
    public static List<PartitionFieldSummary> of(ManifestFile written, PartitionSpec spec) {
        List<PartitionFieldSummary> ranges = written.partitions();
        if (written.content() == ManifestContent.DATA) {
            return ranges;
        }
        return IntStream.range(0, ranges.size())
                .mapToObj(field -> Boolean.TRUE.equals(ranges.get(field).containsNaN())
                        ? toInfinity(
                                ranges.get(field),
                                spec.partitionType().fields().get(field).type())
                        : ranges.get(field))
                .toList();
    }

    private static PartitionFieldSummary toInfinity(PartitionFieldSummary range, Type type) {
        ByteBuffer infinity = type.typeId() == Type.TypeID.FLOAT
                ? Conversions.toByteBuffer(type, Float.POSITIVE_INFINITY)
                : Conversions.toByteBuffer(type, Double.POSITIVE_INFINITY);
        return new GenericPartitionFieldSummary(
                range.containsNull(), true, Objects.requireNonNullElse(range.lowerBound(), infinity), infinity);
    }
}
