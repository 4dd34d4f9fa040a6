package io.tallyhouse.catalog.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.ArrayList;
import java.util.List;

/** Bounds for all of a chunk's files at once, by which a listing passes over it. */
final class ChunkBounds {
    /** Fewer files are as quickly judged one by one. */
    private static final int MIN_FILES = 8;

    private ChunkBounds() {}

    /** A {@code FileEntry} that any filter keeps if it keeps one of these, or empty if that is not worth having. */
    static ByteString of(List<StoredEntry> entries) {
        if (entries.stream().filter(StoredEntry::isLive).count() < MIN_FILES
                || EntryKeys.group(entries.getFirst().key()) != EntryKeys.DATA) {
            return ByteString.EMPTY;
        }
        List<ColumnMetrics.Builder> columns = new ArrayList<>();
        for (ColumnMetrics first : entries.getFirst().parse().getColumnsList()) {
            columns.add(ColumnMetrics.newBuilder()
                    .setFieldId(first.getFieldId())
                    .setOrderValue(first.getOrderValue())
                    .setLower(first.getLower())
                    .setUpper(first.getUpper()));
        }
        for (StoredEntry entry : entries) {
            List<ColumnMetrics> own = entry.parse().getColumnsList();
            // One writer's files list their columns alike. A column that is elsewhere in some file is left unbounded.
            for (int place = 0; place < columns.size(); place++) {
                ColumnMetrics.Builder column = columns.get(place);
                if (column.hasLower() && place < own.size() && isSoundFor(column, own.get(place))) {
                    widen(column, own.get(place));
                } else {
                    column.clearLower();
                }
            }
        }
        FileEntry.Builder bounds = FileEntry.newBuilder().setRecordCount(1);
        columns.stream().filter(ColumnMetrics.Builder::hasLower).forEach(bounds::addColumns);
        return bounds.build().toByteString();
    }

    /** A filter that trusts the joined bounds must have trusted each file's. Floats, with their NaNs, are left out. */
    private static boolean isSoundFor(ColumnMetrics.Builder joined, ColumnMetrics own) {
        if (own.getFieldId() != joined.getFieldId()
                || own.getOrder() != joined.getOrder()
                || !own.hasLower()
                || !own.hasUpper()) {
            return false;
        }
        int size = joined.getLower().size();
        boolean isAlike = switch (own.getOrder()) {
            case LITTLE_ENDIAN_INTEGER ->
                size > 0 && own.getLower().size() == size && own.getUpper().size() == size;
            case UNSIGNED_BYTES ->
                own.getLower().isValidUtf8() && own.getUpper().isValidUtf8();
            default -> false;
        };
        return isAlike && Bounds.compare(own.getOrder(), own.getLower(), own.getUpper()) <= 0;
    }

    private static void widen(ColumnMetrics.Builder joined, ColumnMetrics own) {
        if (Bounds.compare(own.getOrder(), own.getLower(), joined.getLower()) < 0) {
            joined.setLower(own.getLower());
        }
        if (Bounds.compare(own.getOrder(), own.getUpper(), joined.getUpper()) > 0) {
            joined.setUpper(own.getUpper());
        }
    }
}
