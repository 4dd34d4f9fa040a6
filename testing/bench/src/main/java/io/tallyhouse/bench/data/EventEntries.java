package io.tallyhouse.bench.data;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;

/** Describes event files in the catalog's own form, for those who need too many to go by way of JSON. */
public final class EventEntries {
    private final List<BoundOrder> orders;

    public EventEntries(Schema schema) {
        orders = schema.columns().stream()
                .map(column -> Bounds.orderOf(column.type()))
                .toList();
    }

    public FileEntry describe(EventFile file, String path, long sizeBytes) {
        int day = (int) TimeUnit.MICROSECONDS.toDays(file.timeMicros());
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath(path)
                .setPartition(ByteString.copyFrom(Partitions.encodeLeading(day)))
                .setRecordCount(file.rows())
                .setSizeBytes(sizeBytes);
        for (int column = 0; column < orders.size(); column++) {
            entry.addColumns(ColumnMetrics.newBuilder()
                    .setFieldId(column + 1)
                    .setValueCount(file.rows())
                    .setNullCount(0)
                    .setLower(ByteString.copyFrom(file.lowerBound(column)))
                    .setUpper(ByteString.copyFrom(file.upperBound(column)))
                    .setOrder(orders.get(column)));
        }
        return entry.build();
    }
}
