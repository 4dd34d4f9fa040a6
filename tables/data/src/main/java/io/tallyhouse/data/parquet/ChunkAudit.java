package io.tallyhouse.data.parquet;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.util.NaNUtil;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/** Holds one column's values in one row group against everything by which a reader may skip them. */
final class ChunkAudit {
    private final ColumnMetaData chunk;
    private final PlainValues plain;
    private final @Nullable BloomFilter filter;
    private final @Nullable ColumnIndex bounds;
    private final @Nullable OffsetIndex places;
    private final ByteBuffer unread;
    private final ObservedStatistics whole;
    private ObservedStatistics page;
    private PageHeader header = new PageHeader();
    private int pages;
    private int lastBoundedPage = -1;
    private int leftInPage;
    private long lastRow = -1;
    private boolean holds = true;

    /** @throws TException if one of its indexes is damaged */
    ChunkAudit(PostedFooter footer, ColumnChunk stored, PlainValues plain, ChunkIndexes indexes) throws TException {
        this.chunk = stored.meta_data;
        this.plain = plain;
        this.filter = indexes.filter(chunk);
        this.bounds = indexes.bounds(stored);
        this.places = indexes.places(stored);
        this.unread = footer.bytes(StoredFile.start(chunk), chunk.total_compressed_size);
        this.whole = new ObservedStatistics(plain);
        this.page = new ObservedStatistics(plain);
    }

    /**
     * @param row its position in the row group
     * @param lacksList a list or map around the column is null or empty
     */
    void add(long row, @Nullable Object value, boolean lacksList) {
        while (leftInPage == 0 && unread.hasRemaining()) {
            nextPage(row);
        }
        lastRow = row;
        if (lacksList) {
            page.addMissingList();
        } else if (value == null) {
            page.addNull();
        } else {
            add(value);
        }
        if (--leftInPage == 0) {
            endPage();
        }
    }

    /** Once it has had every value. */
    boolean holds() {
        return holds
                && leftInPage == 0
                && !unread.hasRemaining()
                && whole.bearsOut(chunk.statistics)
                && (bounds == null || bounds.null_pages.size() == pages)
                && (places == null || places.page_locations.size() == pages);
    }

    private void add(Object value) {
        ByteBuffer bytes = plain.of(value);
        if (NaNUtil.isNaN(value)) {
            page.addNan();
        } else {
            page.add(bytes);
        }
        // Parquet defines no hash of a boolean.
        if (filter != null && !(value instanceof Boolean)) {
            holds &= filter.findHash(filter.hash(Binary.fromConstantByteBuffer(bytes)));
        }
    }

    private void nextPage(long row) {
        int start = unread.position();
        header = StoredFile.decode(unread, new PageHeader());
        unread.position(unread.position() + header.compressed_page_size);
        if (header.type != PageType.DATA_PAGE && header.type != PageType.DATA_PAGE_V2) {
            return;
        }
        if (places != null) {
            PageLocation place = at(places.page_locations, pages);
            holds &= row != lastRow && new PageLocation(start, unread.position() - start, row).equals(place);
        }
        leftInPage = PostedFooter.values(header);
        if (leftInPage == 0) {
            endPage();
        }
    }

    private void endPage() {
        holds &= header.type == PageType.DATA_PAGE
                ? page.bearsOut(header.data_page_header.statistics) && isListed(header.data_page_header.encoding)
                : page.bearsOut(header.data_page_header_v2.statistics)
                        && page.hasNulls(header.data_page_header_v2.num_nulls)
                        && isListed(header.data_page_header_v2.encoding);
        holds &= bounds == null || isIndexedTruly(bounds);
        whole.add(page);
        page = new ObservedStatistics(plain);
        pages++;
    }

    /** A reader that is told of no other encoding looks for a value only in the dictionary. */
    private boolean isListed(Encoding encoding) {
        return encoding == Encoding.PLAIN_DICTIONARY
                || encoding == Encoding.RLE_DICTIONARY
                || (chunk.encodings.contains(encoding)
                        && (!chunk.isSetEncoding_stats()
                                || chunk.encoding_stats.stream()
                                        .anyMatch(some -> some.page_type != PageType.DICTIONARY_PAGE
                                                && some.page_type != PageType.INDEX_PAGE
                                                && some.encoding == encoding
                                                && some.count > 0)));
    }

    private boolean isIndexedTruly(ColumnIndex index) {
        Boolean isOfNulls = at(index.null_pages, pages);
        ByteBuffer lower = at(index.min_values, pages);
        ByteBuffer upper = at(index.max_values, pages);
        Long nulls = index.isSetNull_counts() ? at(index.null_counts, pages) : Long.valueOf(-1);
        if (isOfNulls == null || lower == null || upper == null || nulls == null || !page.hasNulls(nulls)) {
            return false;
        }
        if (isOfNulls) {
            return !page.hasValue();
        }
        ByteBuffer lowerBefore = at(index.min_values, lastBoundedPage);
        ByteBuffer upperBefore = at(index.max_values, lastBoundedPage);
        lastBoundedPage = pages;
        // Readers search ordered pages by halves.
        return page.isWithin(lower, upper)
                && switch (index.boundary_order) {
                    case UNORDERED -> true;
                    case ASCENDING -> page.isAtMost(lowerBefore, lower) && page.isAtMost(upperBefore, upper);
                    case DESCENDING -> page.isAtMost(lower, lowerBefore) && page.isAtMost(upper, upperBefore);
                };
    }

    private static <T> @Nullable T at(List<T> list, int index) {
        return index >= 0 && index < list.size() ? list.get(index) : null;
    }
}
