package io.tallyhouse.data.parquet;

import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
import org.apache.iceberg.util.NaNUtil;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Follows one column's decoded values through the pages of a row group, for its {@link ChunkClaims}. */
final class ChunkAudit {
    private final ChunkClaims claims;
    private final PlainValues plain;
    private final Tape tape;
    private final int end;
    private ObservedStatistics page;
    private int headerStart;
    private int nextHeader;
    private int leftInPage;
    private long lastRow = -1;

    /** @throws ChunkIndexes.DamagedException if one of its indexes is damaged */
    ChunkAudit(ThriftStruct stored, PlainValues plain, ChunkIndexes indexes) throws ChunkIndexes.DamagedException {
        ThriftStruct chunk = stored.required(ColumnChunk._Fields.META_DATA);
        this.plain = plain;
        this.claims = new ChunkClaims(stored, plain, indexes);
        this.tape = indexes.tape();
        this.nextHeader = (int) PostedFooter.start(chunk);
        this.end = nextHeader + (int) chunk.number(ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE);
        this.page = new ObservedStatistics(plain);
    }

    /**
     * @param row its position in the row group
     * @param lacksList a list or map around the column is null or empty
     */
    void add(long row, @Nullable Object value, boolean lacksList) {
        while (leftInPage == 0 && nextHeader < end) {
            nextPage(row);
        }
        lastRow = row;
        if (lacksList) {
            page.addMissingList();
        } else if (value == null) {
            page.addNulls(1);
        } else {
            add(value);
        }
        if (--leftInPage == 0) {
            endPage();
        }
    }

    /** Once it has had every value. */
    boolean holds() {
        return leftInPage == 0 && nextHeader == end && claims.holds();
    }

    private void add(Object value) {
        ByteBuffer bytes = plain.of(value);
        if (NaNUtil.isNaN(value)) {
            page.addNan();
        } else {
            page.add(bytes);
        }
        if (!(value instanceof Boolean)) {
            claims.addValue(bytes);
        }
    }

    private void nextPage(long row) {
        headerStart = nextHeader;
        ThriftStruct header = readHeader();
        nextHeader = tape.wire().position() + (int) header.number(PageHeader._Fields.COMPRESSED_PAGE_SIZE);
        PageType type = PageKinds.type(header);
        leftInPage = (int) PageKinds.values(header);
        tape.release(header);
        if (type != PageType.DATA_PAGE && type != PageType.DATA_PAGE_V2) {
            return;
        }
        claims.beginPage(headerStart, nextHeader, row, row != lastRow);
        if (leftInPage == 0) {
            endPage();
        }
    }

    /** A row group's chunks share the tape, so none keeps its header there. */
    private ThriftStruct readHeader() {
        tape.moveTo(headerStart, end);
        return tape.nextStruct(PageHeaders.SHAPE);
    }

    private void endPage() {
        ThriftStruct header = readHeader();
        claims.endPage(header, page);
        tape.release(header);
        page = new ObservedStatistics(plain);
    }
}
