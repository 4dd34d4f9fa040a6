package io.tallyhouse.data.parquet;

import io.tallyhouse.data.parquet.ColumnFit.Leaf;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.TableLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * What holds for all posted files that have certain columns, under one definition of a table. It tells from a footer alone
 * whether such a file can be committed as it is. It is immutable, and worth keeping for the next file.
 */
public final class FileShape {
    /** Those that every engine reads. */
    private static final Set<CompressionCodec> CODECS = Set.of(
            CompressionCodec.UNCOMPRESSED, CompressionCodec.SNAPPY, CompressionCodec.GZIP, CompressionCodec.ZSTD);

    private static final long ENCODINGS = PageKinds.ofData(
            Encoding.PLAIN, Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY, Encoding.RLE, Encoding.BIT_PACKED);

    private static final int TINY_VALUES = 1_024;
    private static final int TINY_UNPACKED_BYTES = 32 << 10;

    private final boolean isStandard;
    private final boolean hasNarrowColumn;
    private final List<SchemaElement> stored;
    private final List<Leaf> leaves;
    private final Schema schema;
    private final int specId;
    private final List<PartitionField> partitionFields;
    private final Partitioner partitioner;
    private final SmallFileReader smallFiles;
    private final Optional<FlatAudit> flatFiles;

    /** Refuses columns that do not fit the table. */
    public FileShape(PostedFooter footer, TableLayout layout) {
        List<SchemaElement> nodes = footer.schema();
        ColumnFit fit = ColumnFit.of(nodes, layout);
        this.stored = nodes.stream()
                .filter(SchemaElement::isSetType)
                .filter(node -> node.num_children == 0)
                .toList();
        this.isStandard = fit.isStandard();
        this.hasNarrowColumn = fit.hasNarrowColumn();
        this.leaves = List.copyOf(fit.leaves());
        this.schema = layout.schema();
        this.smallFiles = SmallFileReader.of(fit.withIds(), schema);
        this.flatFiles = isStandard && !hasNarrowColumn ? FlatAudit.of(nodes, leaves, schema) : Optional.empty();
        this.specId = layout.defaultSpec().specId();
        this.partitionFields = layout.defaultSpec().fields();
        this.partitioner = new Partitioner(layout.defaultSpec());
    }

    /** The layout to decode the file's rows with. */
    public static TableLayout forDecoding(PostedFooter footer, TableLayout layout) {
        return ColumnFit.naming(footer.schema(), layout);
    }

    /** Whether a footer with statistics shows the partition of any file that has only one. */
    public static boolean showsInFooters(PartitionSpec spec) {
        return spec.fields().stream()
                .allMatch(field -> field.transform().isVoid()
                        || (field.transform().preservesOrder()
                                && !isFloating(spec.schema().findType(field.sourceId()))));
    }

    public boolean isStandard() {
        return isStandard;
    }

    /** Whether a column is stored in a narrower type than the table's, to which PyIceberg then narrows a filter too. */
    public boolean hasNarrowColumn() {
        return hasNarrowColumn;
    }

    /**
     * Compares a file that could be kept with the rows that it is then given.
     *
     * @param memory is told how many bytes the file's indexes take, as they are decoded and let go
     */
    public FooterAudit audit(PostedFooter footer, LongConsumer memory) {
        return new FooterAudit(footer, stored, leaves, schema, memory);
    }

    /** The file's rows, if it is safe and quick to decode them here. Otherwise only a reader process may, and can say what is wrong. */
    public Optional<List<StructLike>> rowsIfSmall(PostedFooter footer) {
        return smallFiles.read(footer);
    }

    /** Whether decoding and checking the file takes a fraction of a millisecond, unless {@link #describe} rejects it first. */
    public boolean isTiny(PostedFooter footer) {
        long unpackedBytes = 0;
        long mostValues = 0;
        for (int leaf = 0; leaf < footer.leafCount(); leaf++) {
            ThriftStruct chunk = PostedFooter.chunk(footer.groups().getFirst(), leaf);
            unpackedBytes += chunk.number(ColumnMetaData._Fields.TOTAL_UNCOMPRESSED_SIZE);
            mostValues = Math.max(mostValues, chunk.number(ColumnMetaData._Fields.NUM_VALUES));
        }
        return footer.groups().size() == 1
                && unpackedBytes <= TINY_UNPACKED_BYTES
                && mostValues <= TINY_VALUES / schema.idToName().size();
    }

    /** By the footer alone. Empty if the file's rows must be written anew. */
    public Optional<DataFile> describe(PostedFooter footer, String location) {
        return describe(footer, location, Map.of());
    }

    /** @param audit has had all of the rows. Unless it holds, they must be written anew */
    public Optional<DataFile> describeIfTrue(PostedFooter footer, String location, FooterAudit audit) {
        return audit.holds() ? describe(footer, location, audit.floats()) : Optional.empty();
    }

    /**
     * As {@link #describeIfTrue}, with no decoder, and with each value held against its column's type. Empty also if the file
     * is nested, large or unusual. It knows nothing of the writer's calendar.
     */
    public Optional<DataFile> describeIfFlatAndTrue(PostedFooter footer, String location) {
        return flatFiles.flatMap(audit -> audit.run(footer)).flatMap(floats -> describe(footer, location, floats));
    }

    /** @param floats by field id, where they have been measured */
    private Optional<DataFile> describe(PostedFooter footer, String location, Map<Integer, FloatColumn> floats) {
        if (!isStandard
                || !footer.isUnambiguous()
                || footer.hasEmptyGroups()
                || !footer.hasPlainValues()
                || !isWidelyRead(footer)) {
            return Optional.empty();
        }
        List<FooterColumn> columns = new ArrayList<>(leaves.size());
        for (Leaf leaf : leaves) {
            FooterColumn column = FooterColumn.of(footer, leaf.position(), leaf.type(), leaf.mayBeNull());
            if ((leaf.provesPresence() && column.nulls() != 0)
                    || isOutOfRange(column, leaf.type())
                    || misleadsSpark(footer, leaf)) {
                return Optional.empty();
            }
            columns.add(column);
        }
        return partition(columns, footer.rows())
                .map(partition -> new MeasuredFile(
                        location,
                        specId,
                        partition,
                        footer.fileBytes(),
                        metrics(columns, footer.rows(), floats),
                        footer.groups().stream()
                                .map(group -> PostedFooter.start(PostedFooter.chunk(group, 0)))
                                .sorted()
                                .toList()));
    }

    private static boolean isWidelyRead(PostedFooter footer) {
        for (ThriftStruct group : footer.groups()) {
            for (int leaf = 0; leaf < footer.leafCount(); leaf++) {
                ThriftStruct chunk = PostedFooter.chunk(group, leaf);
                if (!CODECS.contains(PostedFooter.codec(chunk)) || (PageKinds.listedIn(chunk) & ~ENCODINGS) != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** It compares UUIDs as signed when it skips a row group, by its bounds or by its dictionary. */
    private static boolean misleadsSpark(PostedFooter footer, Leaf leaf) {
        return leaf.type().typeId() == Type.TypeID.UUID
                && footer.groups().stream()
                        .map(group -> PostedFooter.chunk(group, leaf.position()))
                        .anyMatch(chunk -> hasBounds(chunk) || PageKinds.mayShowWholeDictionary(chunk));
    }

    private static boolean hasBounds(ThriftStruct chunk) {
        ThriftStruct statistics = chunk.struct(ColumnMetaData._Fields.STATISTICS);
        return statistics != null
                && (statistics.has(Statistics._Fields.MIN_VALUE) || statistics.has(Statistics._Fields.MIN));
    }

    private static boolean isOutOfRange(FooterColumn column, Type type) {
        return (type instanceof Types.TimeType || type instanceof Types.DecimalType)
                && column.lower() != null
                && column.upper() != null
                && !(isInRange(FooterColumn.value(column.lower(), type), type)
                        && isInRange(FooterColumn.value(column.upper(), type), type));
    }

    /** Parquet can hold times and decimals that their column cannot. */
    public static boolean isInRange(Object value, Type type) {
        return switch (type) {
            case Types.TimeType _ -> Bounds.isTimeOfDay((Long) value);
            case Types.DecimalType decimal -> ((BigDecimal) value).precision() <= decimal.precision();
            default -> true;
        };
    }

    /** All rows lie between the bounds, so under transforms that keep the order they share the bounds' partition. */
    private Optional<Partition> partition(List<FooterColumn> columns, long rows) {
        @Nullable Object[] least = new Object[partitionFields.size()];
        @Nullable Object[] greatest = new Object[partitionFields.size()];
        for (int position = 0; position < least.length; position++) {
            PartitionField field = partitionFields.get(position);
            int index = indexOf(field.sourceId());
            if (field.transform().isVoid() || index < 0 || columns.get(index).nulls() == rows) {
                continue;
            }
            FooterColumn column = columns.get(index);
            Type type = leaves.get(index).type();
            // A float's bounds leave out its NaNs, and the sign of its zeros.
            if (column.nulls() != 0
                    || column.lower() == null
                    || column.upper() == null
                    || isFloating(type)
                    || !(field.transform().preservesOrder() || column.lower().equals(column.upper()))) {
                return Optional.empty();
            }
            least[position] = FooterColumn.value(column.lower(), type);
            greatest[position] = FooterColumn.value(column.upper(), type);
        }
        try {
            return Optional.of(partitioner.ofSources(position -> least[position]))
                    .filter(partitioner.ofSources(position -> greatest[position])::equals);
        } catch (RequestException boundHasNoPartition) {
            return Optional.empty();
        }
    }

    private int indexOf(int fieldId) {
        for (int index = 0; index < leaves.size(); index++) {
            if (leaves.get(index).fieldId() == fieldId) {
                return index;
            }
        }
        return -1;
    }

    private Metrics metrics(List<FooterColumn> columns, long rows, Map<Integer, FloatColumn> floats) {
        Metrics metrics = FooterColumn.emptyMetrics(rows, leaves.size());
        for (int index = 0; index < leaves.size(); index++) {
            Leaf leaf = leaves.get(index);
            columns.get(index).addTo(metrics, leaf.fieldId(), leaf.type(), leaf.mode());
            FloatColumn measured = floats.get(leaf.fieldId());
            if (measured != null && !(leaf.mode() instanceof MetricsModes.None)) {
                metrics.nanValueCounts().put(leaf.fieldId(), measured.nans());
                measured.correct(leaf.fieldId(), leaf.type(), metrics.lowerBounds(), metrics.upperBounds());
            }
        }
        return metrics;
    }

    private static boolean isFloating(Type type) {
        return type instanceof Types.FloatType || type instanceof Types.DoubleType;
    }
}
