package io.tallyhouse.data.parquet;

import static org.apache.parquet.format.ColumnIndex._Fields.BOUNDARY_ORDER;
import static org.apache.parquet.format.ColumnIndex._Fields.MAX_VALUES;
import static org.apache.parquet.format.ColumnIndex._Fields.MIN_VALUES;
import static org.apache.parquet.format.ColumnIndex._Fields.NULL_COUNTS;
import static org.apache.parquet.format.ColumnIndex._Fields.NULL_PAGES;
import static org.apache.parquet.format.OffsetIndex._Fields.PAGE_LOCATIONS;

import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Everything by which a reader may skip one column's values in one row group. It is told what each page really has. */
final class ChunkClaims {
    private final ThriftStruct chunk;
    private final @Nullable BloomFilter filter;
    private final @Nullable ThriftStruct bounds;
    private final @Nullable ThriftStruct places;
    private final ObservedStatistics whole;
    private int pages;
    private int lastBoundedPage = -1;
    private boolean holds = true;

    ChunkClaims(ThriftStruct stored, PlainValues plain, ChunkIndexes indexes) throws ChunkIndexes.DamagedException {
        this.chunk = stored.required(ColumnChunk._Fields.META_DATA);
        this.filter = indexes.filter(chunk);
        this.bounds = indexes.bounds(stored);
        this.places = indexes.places(stored);
        this.whole = new ObservedStatistics(plain);
    }

    boolean hasFilter() {
        return filter != null;
    }

    /** Not for a boolean, of which Parquet defines no hash. */
    void addValue(ByteBuffer plain) {
        holds &= filter == null || filter.findHash(filter.hash(Binary.fromConstantByteBuffer(plain)));
    }

    /** @param beginsRow false if the page before has some of this row's values */
    void beginPage(int start, int end, long row, boolean beginsRow) {
        holds &= places == null || (beginsRow && isPlacedTruly(places.list(PAGE_LOCATIONS), start, end, row));
    }

    void endPage(ThriftStruct header, ObservedStatistics page) {
        if (PageKinds.type(header) == PageType.DATA_PAGE) {
            ThriftStruct data = header.required(PageHeader._Fields.DATA_PAGE_HEADER);
            holds &= page.bearsOut(data.struct(DataPageHeader._Fields.STATISTICS));
        } else {
            ThriftStruct data = header.required(PageHeader._Fields.DATA_PAGE_HEADER_V2);
            holds &= page.bearsOut(data.struct(DataPageHeaderV2._Fields.STATISTICS))
                    && page.hasNulls(data.number(DataPageHeaderV2._Fields.NUM_NULLS));
        }
        holds &= PageKinds.isCounted(header, chunk) && (bounds == null || isIndexedTruly(page, bounds));
        whole.add(page);
        pages++;
    }

    /** Once it has had every page. */
    boolean holds() {
        return holds
                && whole.bearsOut(chunk.struct(ColumnMetaData._Fields.STATISTICS))
                && (bounds == null || bounds.list(NULL_PAGES).size() == pages)
                && (places == null || places.list(PAGE_LOCATIONS).size() == pages);
    }

    private boolean isPlacedTruly(Elements locations, int start, int end, long row) {
        if (pages >= locations.size()) {
            return false;
        }
        ThriftStruct place = locations.struct(pages);
        return place.number(PageLocation._Fields.OFFSET) == start
                && place.number(PageLocation._Fields.COMPRESSED_PAGE_SIZE) == end - start
                && place.number(PageLocation._Fields.FIRST_ROW_INDEX) == row;
    }

    private boolean isIndexedTruly(ObservedStatistics page, ThriftStruct index) {
        ByteBuffer lower = at(index.list(MIN_VALUES), pages);
        ByteBuffer upper = at(index.list(MAX_VALUES), pages);
        Elements nulls = index.list(NULL_COUNTS);
        if (pages >= index.list(NULL_PAGES).size()
                || lower == null
                || upper == null
                || (index.has(NULL_COUNTS) && (pages >= nulls.size() || !page.hasNulls(nulls.number(pages))))) {
            return false;
        }
        if (index.list(NULL_PAGES).number(pages) != 0) {
            return !page.hasValue();
        }
        ByteBuffer lowerBefore = at(index.list(MIN_VALUES), lastBoundedPage);
        ByteBuffer upperBefore = at(index.list(MAX_VALUES), lastBoundedPage);
        lastBoundedPage = pages;
        // Readers search ordered pages by halves.
        return page.isWithin(lower, upper)
                && switch (BoundaryOrder.findByValue((int) index.number(BOUNDARY_ORDER))) {
                    case UNORDERED -> true;
                    case ASCENDING -> page.isAtMost(lowerBefore, lower) && page.isAtMost(upperBefore, upper);
                    case DESCENDING -> page.isAtMost(lower, lowerBefore) && page.isAtMost(upper, upperBefore);
                };
    }

    private static @Nullable ByteBuffer at(Elements values, int index) {
        return index >= 0 && index < values.size() ? values.buffer(index) : null;
    }
}
