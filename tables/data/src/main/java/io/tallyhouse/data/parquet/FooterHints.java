package io.tallyhouse.data.parquet;

import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SizeStatistics;

/** Checks what a footer says a second time. Our decoder passes over that, and other readers rely on it. */
final class FooterHints {
    /** The highest levels of a column, which its schema implies. */
    record Levels(int repetition, int definition) {
        static final Levels ROOT = new Levels(0, 0);

        Levels below(SchemaElement node) {
            return new Levels(
                    repetition + (node.repetition_type == FieldRepetitionType.REPEATED ? 1 : 0),
                    definition + (node.repetition_type == FieldRepetitionType.REQUIRED ? 0 : 1));
        }

        /** A writer may leave a histogram empty. */
        boolean fit(SizeStatistics sizes) {
            int repetitions = sizes.getRepetition_level_histogramSize();
            int definitions = sizes.getDefinition_level_histogramSize();
            return (repetitions == 0 || repetitions == repetition + 1)
                    && (definitions == 0 || definitions == definition + 1);
        }
    }

    record PageKind(PageType type, Encoding encoding) {
        /** Arrow lists pages of both versions as the first. */
        PageKind {
            type = type == PageType.DATA_PAGE_V2 ? PageType.DATA_PAGE : type;
        }

        static PageKind of(PageHeader page) {
            return new PageKind(
                    page.type,
                    switch (page.type) {
                        case DATA_PAGE -> page.data_page_header.encoding;
                        case DATA_PAGE_V2 -> page.data_page_header_v2.encoding;
                        case DICTIONARY_PAGE -> page.dictionary_page_header.encoding;
                        case INDEX_PAGE -> Encoding.PLAIN;
                    });
        }
    }

    private FooterHints() {}

    /** Java skips a row group by its dictionary if these lists say that every page uses that. */
    static boolean listEncodingsOf(Set<PageKind> pages, ColumnMetaData chunk) {
        return pages.stream()
                        .allMatch(
                                page -> page.type() != PageType.DATA_PAGE || chunk.encodings.contains(page.encoding()))
                && (!chunk.isSetEncoding_stats()
                        || chunk.encoding_stats.stream()
                                .map(listed -> new PageKind(listed.page_type, listed.encoding))
                                .collect(Collectors.toSet())
                                .equals(pages));
    }

    /** Java gives a row group to the split that holds its first column's start plus half its size, or else to none. */
    static boolean placeInFile(RowGroup group, int pagesEnd) {
        ColumnMetaData first = group.columns.getFirst().meta_data;
        long start = StoredFile.start(first);
        long bytes = group.columns.stream()
                .mapToLong(column -> column.meta_data.total_compressed_size)
                .sum();
        return first.dictionary_page_offset >= 0
                && start + bytes <= pagesEnd
                && (!group.isSetFile_offset() || group.file_offset == start)
                && (!group.isSetTotal_compressed_size() || group.total_compressed_size == bytes);
    }
}
