package io.tallyhouse.query.engine.write;

import static java.util.Objects.requireNonNull;
import static org.apache.parquet.format.FileMetaData._Fields.ROW_GROUPS;
import static org.apache.parquet.format.FileMetaData._Fields.SCHEMA;
import static org.apache.parquet.format.event.Consumers.fieldConsumer;
import static org.apache.parquet.format.event.Consumers.listElementsOf;
import static org.apache.parquet.format.event.Consumers.struct;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.parquet.FooterColumn;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.MetricsUtil;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.event.EventBasedThriftReader;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** The statistics of the files that DuckDB wrote for one statement. They stay on the node's heap, so their total is bounded. */
final class FileStatistics {
    /** That is all of the measured columns for about 1,000 files, and ten columns for 10,000. */
    private static final int MAX_HEAP_BYTES = 64 << 20;

    /** A column's entries in five maps. */
    private static final int COLUMN_BYTES = 512;

    /** A bound goes into the commit in hexadecimal, which is then copied several times. */
    private static final int BYTES_PER_BOUND_BYTE = 8;

    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private record Column(int fieldId, Type type, MetricsModes.MetricsMode mode) {}

    private final List<Column> oldestFirst;
    private final int maxFileBytes;

    FileStatistics(Destination destination, int files) {
        Schema schema = destination.schema();
        MetricsConfig config = MetricsConfig.from(destination.properties(), schema, null);
        this.oldestFirst = TableLayout.measuredColumns(schema).entrySet().stream()
                .filter(column -> schema.accessorForField(column.getKey()) != null)
                .map(column -> new Column(
                        column.getKey(), column.getValue(), MetricsUtil.metricsMode(schema, config, column.getKey())))
                .filter(column -> !(column.mode() instanceof MetricsModes.None))
                .toList();
        this.maxFileBytes = MAX_HEAP_BYTES / Math.max(files, 1);
    }

    /** A column that is left out only prunes nothing. */
    Metrics of(Path file) throws IOException {
        Footer footer = new Footer();
        footer.read(file);
        Metrics metrics = FooterColumn.emptyMetrics(footer.rows, 0);
        int leftBytes = maxFileBytes;
        for (Column column : oldestFirst) {
            FooterColumn found =
                    requireNonNull(footer.byFieldId.get(column.fieldId())).build();
            leftBytes -= COLUMN_BYTES + heapBytes(found.lower(), column) + heapBytes(found.upper(), column);
            if (leftBytes < 0) {
                break;
            }
            found.addTo(metrics, column.fieldId(), column.type(), column.mode());
        }
        return metrics;
    }

    private static int heapBytes(@Nullable ByteString bound, Column column) {
        int bytes = bound == null ? 0 : bound.size();
        return BYTES_PER_BOUND_BYTE
                * (column.mode() instanceof MetricsModes.Truncate cut ? Math.min(bytes, cut.length()) : bytes);
    }

    /** Reads one row group at a time, since a file of very repetitive rows is mostly footer. */
    private final class Footer {
        private final Map<Integer, FooterColumn.Builder> byFieldId = oldestFirst.stream()
                .collect(Collectors.toMap(Column::fieldId, column -> new FooterColumn.Builder(column.type(), true)));
        private final List<Integer> leafIds = new ArrayList<>();
        private long rows;

        void read(Path file) throws IOException {
            try (FileChannel channel = FileChannel.open(file)) {
                ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                long end = channel.size() - TRAILER_BYTES;
                channel.read(length, end);
                channel.position(end - length.getInt(0));
                InputStream footer = new BufferedInputStream(Channels.newInputStream(channel));
                new EventBasedThriftReader(new TCompactProtocol(new TIOStreamTransport(footer)))
                        .readStruct(fieldConsumer()
                                .onField(SCHEMA, listElementsOf(struct(SchemaElement.class, this::addElement)))
                                .onField(ROW_GROUPS, listElementsOf(struct(RowGroup.class, this::addGroup))));
            } catch (TException damaged) {
                throw new IOException("cannot read the footer of " + file, damaged);
            }
        }

        private void addElement(SchemaElement element) {
            if (element.isSetType()) {
                leafIds.add(element.field_id);
            }
        }

        private void addGroup(RowGroup group) {
            rows += group.num_rows;
            for (int leaf = 0; leaf < leafIds.size(); leaf++) {
                FooterColumn.Builder column = byFieldId.get(leafIds.get(leaf));
                if (column != null) {
                    column.add(group.columns.get(leaf).meta_data);
                }
            }
        }
    }
}
