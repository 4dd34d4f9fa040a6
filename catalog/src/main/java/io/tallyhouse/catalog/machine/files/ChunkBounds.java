package io.tallyhouse.catalog.machine.files;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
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
                || !entries.getFirst().isData()) {
            return ByteString.EMPTY;
        }
        List<Column> columns = new ArrayList<>();
        for (ColumnWalk first = new ColumnWalk(entries.getFirst()); first.next(); ) {
            columns.add(new Column(first));
        }
        for (StoredEntry entry : entries) {
            // One writer's files list their columns alike. A column that is elsewhere in some file is left unbounded.
            ColumnWalk own = new ColumnWalk(entry);
            for (int place = 0; place < columns.size() && own.next(); place++) {
                columns.get(place).add(own);
            }
        }
        FileEntry.Builder bounds = FileEntry.newBuilder()
                .setRecordCount(1)
                .setStatisticsProved(
                        entries.stream().allMatch(entry -> EntrySketch.hasProvedStatistics(entry.encoded())));
        for (Column column : columns) {
            if (column.files == entries.size()) {
                bounds.addColumnsBuilder()
                        .setFieldId(column.fieldId)
                        .setOrder(column.range.order)
                        .setLower(column.range.lower().orElseThrow())
                        .setUpper(column.range.upper().orElseThrow());
            }
        }
        return bounds.build().toByteString();
    }

    private static final class Column {
        final int fieldId;
        final ColumnRange range;
        final int width;
        int files;

        Column(ColumnWalk first) {
            fieldId = first.fieldId;
            range = new ColumnRange(first.order);
            width = first.lowerTo - first.lowerFrom;
        }

        void add(ColumnWalk own) {
            if (own.fieldId == fieldId && own.order == range.order && own.isBounded() && isTrustedAlike(own)) {
                range.widen(own);
                files++;
            }
        }

        /** A filter that trusts the joined bounds must have trusted each file's. Floats, with their NaNs, are left out. */
        private boolean isTrustedAlike(ColumnWalk own) {
            return switch (own.order) {
                case LITTLE_ENDIAN_INTEGER ->
                    own.lowerTo - own.lowerFrom == width && own.upperTo - own.upperFrom == width;
                case UNSIGNED_BYTES ->
                    Utf8.isWellFormed(own.bytes, own.lowerFrom, own.lowerTo - own.lowerFrom)
                            && Utf8.isWellFormed(own.bytes, own.upperFrom, own.upperTo - own.upperFrom);
                default -> false;
            };
        }
    }
}
