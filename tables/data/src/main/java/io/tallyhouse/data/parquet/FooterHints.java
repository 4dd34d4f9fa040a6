package io.tallyhouse.data.parquet;

import io.tallyhouse.data.thrift.ThriftStruct;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SizeStatistics;
import org.jspecify.annotations.Nullable;

/** Checks what a footer says a second time. Our decoder passes over that, and other readers rely on it. */
final class FooterHints {
    /** The highest levels of a column, which its schema implies. */
    record Levels(int repetition, int definition) {
        static final Levels ROOT = new Levels(0, 0);

        Levels below(ThriftStruct node) {
            return new Levels(
                    repetition + (node.is(SchemaElement._Fields.REPETITION_TYPE, FieldRepetitionType.REPEATED) ? 1 : 0),
                    definition
                            + (node.is(SchemaElement._Fields.REPETITION_TYPE, FieldRepetitionType.REQUIRED) ? 0 : 1));
        }

        /** A writer may leave a histogram empty. */
        boolean fit(@Nullable ThriftStruct sizes) {
            if (sizes == null) {
                return true;
            }
            int repetitions = sizes.list(SizeStatistics._Fields.REPETITION_LEVEL_HISTOGRAM)
                    .size();
            int definitions = sizes.list(SizeStatistics._Fields.DEFINITION_LEVEL_HISTOGRAM)
                    .size();
            return (repetitions == 0 || repetitions == repetition + 1)
                    && (definitions == 0 || definitions == definition + 1);
        }
    }

    private FooterHints() {}

    /** Java gives a row group to the split that holds its first column's start plus half its size, or else to none. */
    static boolean placeInFile(ThriftStruct group, int pagesEnd) {
        ThriftStruct first = PostedFooter.chunk(group, 0);
        long start = PostedFooter.start(first);
        long bytes = 0;
        for (int leaf = group.list(RowGroup._Fields.COLUMNS).size() - 1; leaf >= 0; leaf--) {
            bytes += PostedFooter.chunk(group, leaf).number(ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE);
        }
        return first.number(ColumnMetaData._Fields.DICTIONARY_PAGE_OFFSET) >= 0
                && start + bytes <= pagesEnd
                && isAbsentOr(group, RowGroup._Fields.FILE_OFFSET, start)
                && isAbsentOr(group, RowGroup._Fields.TOTAL_COMPRESSED_SIZE, bytes);
    }

    private static boolean isAbsentOr(ThriftStruct group, RowGroup._Fields field, long value) {
        return !group.has(field) || group.number(field) == value;
    }
}
