package io.tallyhouse.data.pages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;

/** Each way in which a few bytes of a page can make Parquet's decoders spend much. */
class BoundedUnpackerTest {
    private static final ColumnDescriptor REQUIRED = column("required binary a");
    private static final ColumnDescriptor OPTIONAL = column("optional binary a");
    private static final String VALUE_OF_100_BYTES = "64000000" + "61".repeat(100);
    private static final String HUGE_PACKED_RUN = "ffffff7f";

    private final BoundedUnpacker unpacker = new BoundedUnpacker(10_000);

    @Test
    void aDictionaryIsChargedForTheEntriesThatItClaims() {
        assertThatThrownBy(() -> unpack(REQUIRED, dictionary(1_000_000), VALUE_OF_100_BYTES))
                .hasMessageContaining("memory");
    }

    @Test
    void everyCopyOfAnEntryIsChargedToOneBudget() {
        assertThat(unpack(REQUIRED, dictionary(1), VALUE_OF_100_BYTES)).isEqualTo(104);
        PageHeader sixtyCopies = data(60, Encoding.RLE_DICTIONARY, Encoding.RLE);

        assertThat(unpack(REQUIRED, sixtyCopies, "0078")).isEqualTo(2);
        assertThatThrownBy(() -> unpack(REQUIRED, sixtyCopies, "0078")).hasMessageContaining("memory");
    }

    @Test
    void soAreCopiesThatOnlyTheRunsClaim() {
        assertThat(unpack(REQUIRED, dictionary(1), VALUE_OF_100_BYTES)).isEqualTo(104);
        PageHeader oneCopy = data(1, Encoding.RLE_DICTIONARY, Encoding.RLE);
        String runOf1024 = "008010";
        String endlessRun = "0000";

        assertThatThrownBy(() -> unpack(REQUIRED, oneCopy, runOf1024)).hasMessageContaining("memory");
        assertThatThrownBy(() -> unpack(REQUIRED, oneCopy, endlessRun)).hasMessageContaining("memory");
    }

    @Test
    void aPackedRunIsChargedEvenBeyondThePagesLastValue() {
        assertThatThrownBy(() ->
                        unpack(REQUIRED, data(1, Encoding.RLE_DICTIONARY, Encoding.RLE), "010200" + HUGE_PACKED_RUN))
                .hasMessageContaining("memory");
        assertThatThrownBy(() -> unpack(OPTIONAL, data(1, Encoding.PLAIN, Encoding.RLE), "04000000" + HUGE_PACKED_RUN))
                .hasMessageContaining("memory");
    }

    @Test
    void aCompressedPageIsChargedForTheSizeThatItClaims() {
        PageHeader header = data(1, Encoding.PLAIN, Encoding.RLE).setUncompressed_page_size(Integer.MAX_VALUE);

        assertThatThrownBy(() -> unpacker.unpack(REQUIRED, CompressionCodec.SNAPPY, header, ByteBuffer.allocate(8)))
                .hasMessageContaining("memory");
    }

    @Test
    void aPageWhoseCostCannotBeToldIsNotUnpacked() {
        PageHeader plain = data(2, Encoding.PLAIN, Encoding.RLE);

        assertThatThrownBy(() -> unpack(REQUIRED, plain, VALUE_OF_100_BYTES + "94ffffff"))
                .hasMessageContaining("length");
        assertThatThrownBy(() -> unpack(column("required binary a (DECIMAL(9,2))"), plain, VALUE_OF_100_BYTES))
                .hasMessageContaining("decimal");
        assertThatThrownBy(() -> unpack(REQUIRED, data(1, Encoding.DELTA_BYTE_ARRAY, Encoding.RLE), "00"))
                .hasMessageContaining("values are encoded");
        assertThatThrownBy(() -> unpack(REQUIRED, data(1, Encoding.PLAIN, Encoding.DELTA_BINARY_PACKED), "00"))
                .hasMessageContaining("levels are encoded");
        assertThatThrownBy(() -> unpacker.unpack(REQUIRED, CompressionCodec.ZSTD, plain, ByteBuffer.allocate(8)))
                .hasMessageContaining("codec");
    }

    private long unpack(ColumnDescriptor column, PageHeader header, String hex) {
        ByteBuffer body = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
        return unpacker.unpack(column, CompressionCodec.UNCOMPRESSED, header, body)
                .size();
    }

    private static PageHeader dictionary(int entries) {
        return new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
                .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN));
    }

    private static PageHeader data(int count, Encoding values, Encoding levels) {
        return new PageHeader(PageType.DATA_PAGE, 0, 0)
                .setData_page_header(new DataPageHeader(count, values, levels, levels));
    }

    private static ColumnDescriptor column(String declaration) {
        return MessageTypeParser.parseMessageType("message m { " + declaration + "; }")
                .getColumns()
                .getFirst();
    }
}
