package io.tallyhouse.iceberg.render;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.iceberg.compat.NanRanges;
import io.tallyhouse.iceberg.compat.ShownEntries;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.LongType;
import org.jspecify.annotations.Nullable;

/**
 * How one snapshot's files are shown to engines, so that none prunes wrongly. PyIceberg decodes every snapshot's bounds by
 * the present types, and Java's time travel by the snapshot's own. An int in eight bytes suits both. A float does not, so
 * a snapshot from before its widening shows no bounds for it. Only partition values keep that snapshot's types, since
 * readers can widen those but not narrow them, unless one of them fits only the present type.
 */
final class Rendition {
    /** The snapshot has a partition that its own types cannot show. It must be rendered by {@link #wide}. */
    static final class TooNarrowException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static final Pattern LIST_NAME = Pattern.compile("/list-[0-9]+(-as[0-9]+w?)?-[^/]*$");

    private final Series series;
    private final boolean isWide;
    private final boolean isFormer;
    private final String location;
    private final ShownEntries shownEntries;
    private final TableLayout layout;
    private final Schema then;
    private final Map<Integer, PartitionSpec> specs = new HashMap<>();
    private final ContentFiles files;
    private final String mark;

    /** @param then the snapshot's schema */
    Rendition(Series series, TableLayout layout, Schema then) {
        this(series, layout, then, false, false);
    }

    private Rendition(Series series, TableLayout layout, Schema then, boolean isWide, boolean isFormer) {
        this.isFormer = isFormer;
        this.location = TablePaths.uri(series.table(), "");
        this.series = series;
        this.isWide = isWide;
        this.layout = layout;
        this.then = then;
        this.shownEntries = new ShownEntries(series.table(), series.isGuarded(), series.edition(), layout.schema());
        this.files = isFormer
                ? new ContentFiles(series.table(), this::spec)
                : ContentFiles.forManifests(series.table(), this::spec);
        boolean differs = layout.specs().values().stream().anyMatch(this::isNarrowerThen)
                || layout.measuredColumns().keySet().stream().anyMatch(this::wasFloat);
        this.mark = differs ? "-as" + then.schemaId() + (isWide ? "w" : "") : "";
    }

    /** With partition values in the present types. Java's time travel fails on them, but no reader misses a row. */
    Rendition wide() {
        return new Rendition(series, layout, then, true, false);
    }

    /** As release 0.2.0 showed files, if it showed no statistics that mislead. Unknown column sizes were null. */
    Rendition former() {
        return new Rendition(series, layout, then, isWide, true);
    }

    boolean isFormer() {
        return isFormer;
    }

    /** The table's, with its final slash. */
    String location() {
        return location;
    }

    boolean isGuarded() {
        return series.isGuarded();
    }

    /** It tells whether the list's manifests keep to an earlier schema. */
    String listPrefix(long snapshotId) {
        return "list-" + snapshotId + mark;
    }

    boolean canBuildOn(ManifestList base) {
        return hasMark(base, mark);
    }

    static boolean hasPresentTypes(ManifestList stored) {
        return hasMark(stored, "");
    }

    private static boolean hasMark(ManifestList stored, String mark) {
        Matcher name = LIST_NAME.matcher(stored.file().object().key());
        return name.find() && mark.equals(name.group(1) == null ? "" : name.group(1));
    }

    PartitionSpec spec(int specId) {
        return specs.computeIfAbsent(specId, id -> narrowed(layout.spec(id)));
    }

    FileEntry shown(FileEntry entry) {
        requireExact(entry);
        List<ColumnMetrics> columns = new ArrayList<>(entry.getColumnsCount());
        for (ColumnMetrics column :
                TrustedMetrics.withoutMisleadingBounds(entry, then).getColumnsList()) {
            if (describesRows(entry, column)) {
                columns.add(shown(entry, column));
            }
        }
        FileEntry plain = columns.equals(entry.getColumnsList())
                ? entry
                : entry.toBuilder().clearColumns().addAllColumns(columns).build();
        return shownEntries.of(plain);
    }

    StructLike partition(FileEntry entry) {
        PartitionSpec spec = spec(entry.getSpecId());
        StructLike partition = Partitions.values(spec, entry.getPartition());
        // Release 0.1.0 stored decimals that outgrow their field, and any other value in their place would hide rows.
        Partitions.requireStorable(spec, partition);
        return partition;
    }

    ContentFile<?> file(FileEntry shown) {
        return files.of(shown);
    }

    /**
     * Stands for removed files whose entries expired with the snapshot's parent. It does not exist, so a changelog fails
     * on it, as it would on those files, and other readers pass over it.
     */
    FileEntry forgottenRemovals(long records) {
        return missingFile("removed-files-have-expired", records);
    }

    FileEntry missingFile(String name, long records) {
        PartitionSpec spec = spec(layout.definition().getDefaultSpecId());
        return FileEntry.newBuilder()
                .setKind(FileKind.DATA)
                .setPath(RenderedObjects.DIRECTORY + name + ".parquet")
                .setSpecId(spec.specId())
                .setPartition(Partitions.encode(spec, new PartitionData(spec.partitionType())))
                .setRecordCount(records)
                .setSizeBytes(1)
                .build();
    }

    /** The ranges of a manifest's partition values. Null if one of them cannot be shown to suit every engine. */
    @Nullable
    List<PartitionFieldSummary> summaries(ManifestFile written) {
        PartitionSpec spec = layout.spec(written.partitionSpecId());
        if (isWide && isNarrowerThen(spec)) {
            return null;
        }

        List<PartitionFieldSummary> shown = new ArrayList<>();
        for (PartitionFieldSummary summary : NanRanges.of(written, spec(written.partitionSpecId()))) {
            Type type = presentType(spec, shown.size());
            if (summary.lowerBound() == null) {
                shown.add(summary);
                continue;
            }
            ByteString lower = ByteString.copyFrom(summary.lowerBound().duplicate());
            ByteString upper = ByteString.copyFrom(summary.upperBound().duplicate());
            // Java's writer takes UUIDs as signed, which crosses them for all other readers.
            if ((type.typeId() == TypeID.DOUBLE && lower.size() == Float.BYTES)
                    || Bounds.compare(Bounds.orderOf(type), lower, upper) > 0) {
                return null;
            }
            shown.add(new GenericPartitionFieldSummary(
                    summary.containsNull(), summary.containsNaN(), widened(type, lower), widened(type, upper)));
        }
        return shown;
    }

    /** A spec that has lost one source column keeps an earlier schema, but readers see its other sources widen. */
    private Type presentType(PartitionSpec spec, int position) {
        PartitionField field = spec.fields().get(position);
        Type source = layout.schema().findType(field.sourceId());
        return source == null
                ? spec.partitionType().fields().get(position).type()
                : field.transform().getResultType(source);
    }

    /** The least int stands in for a truncation that is below it, and a reader that takes it for a long would skip it. */
    private void requireExact(FileEntry entry) {
        PartitionSpec shown = spec(entry.getSpecId());
        PartitionSpec present = layout.spec(entry.getSpecId());
        if (shown.schema().schemaId() == present.schema().schemaId() || shown.isUnpartitioned()) {
            return;
        }
        for (int position = 0; position < shown.fields().size(); position++) {
            int source = shown.fields().get(position).sourceId();
            if (changed(source, present.schema(), TypeID.INTEGER, TypeID.LONG)
                    && Partitions.value(entry.getPartition(), position, LongType.get()) instanceof Long value
                    && value < Integer.MIN_VALUE) {
                throw new TooNarrowException();
            }
        }
    }

    /** Engines skip and drop an equality delete by the statistics of any column, though it matches by its key alone. */
    private static boolean describesRows(FileEntry entry, ColumnMetrics column) {
        return entry.getKind() != FileKind.EQUALITY_DELETES
                || entry.getEqualityIdsList().contains(column.getFieldId());
    }

    private ColumnMetrics shown(FileEntry entry, ColumnMetrics column) {
        Type type = layout.schema().findType(column.getFieldId());
        type = type == null ? then.findType(column.getFieldId()) : type;
        if (type == null) {
            return column;
        }
        ColumnMetrics trusted = TrustedMetrics.asStated(entry, column, type);
        // Java's readers compare UUIDs as signed, and so misread even right bounds.
        if (type.typeId() == TypeID.UUID || wasFloat(column.getFieldId())) {
            return trusted.toBuilder().clearLower().clearUpper().build();
        }
        return Bounds.widened(type, trusted);
    }

    private boolean wasFloat(int fieldId) {
        return changed(fieldId, layout.schema(), TypeID.FLOAT, TypeID.DOUBLE);
    }

    private boolean isNarrowerThen(PartitionSpec spec) {
        return spec.fields().stream().allMatch(field -> then.findField(field.sourceId()) != null)
                && spec.fields().stream()
                        .anyMatch(field -> changed(field.sourceId(), spec.schema(), TypeID.INTEGER, TypeID.LONG)
                                || changed(field.sourceId(), spec.schema(), TypeID.FLOAT, TypeID.DOUBLE));
    }

    private PartitionSpec narrowed(PartitionSpec spec) {
        return !isWide && isNarrowerThen(spec) ? CoreInternals.bindUnchecked(spec.toUnbound(), then) : spec;
    }

    private boolean changed(int fieldId, Schema now, TypeID from, TypeID to) {
        Type former = then.findType(fieldId);
        Type present = now.findType(fieldId);
        return former != null && present != null && former.typeId() == from && present.typeId() == to;
    }

    private static ByteBuffer widened(Type type, ByteString bound) {
        return ByteBuffer.wrap(Bounds.widened(type, bound).toByteArray());
    }
}
