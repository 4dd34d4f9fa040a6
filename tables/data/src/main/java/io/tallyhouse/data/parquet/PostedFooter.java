package io.tallyhouse.data.parquet;

import com.google.common.base.Ascii;
import io.tallyhouse.data.columns.BoundedThrift;
import io.tallyhouse.data.maps.MapWriters;
import io.tallyhouse.data.parquet.FooterHints.Levels;
import io.tallyhouse.data.parquet.FooterHints.PageKind;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.hadoop.ParquetFileWriter;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * The footer of a file that a node holds in memory, checked against the file's page headers and checksums. It is safe on
 * any bytes: every length is bounded and no page is decoded. It stops at Thrift's structures, since Parquet's own reader
 * allocates whatever a length says, and keeps every column name that it has seen for the life of the process.
 */
public final class PostedFooter {
    /** Checking this much holds a virtual thread's carrier for milliseconds at worst. */
    public static final int SMALL_FILE_BYTES = 128 << 10;

    private static final int MAX_BYTES = 4 << 20;

    /** The most that a byte of a footer takes on the heap once it is decoded. */
    static final int HEAP_BYTES_PER_BYTE = 32;

    private static final int MAX_DEPTH = 200;
    private static final int MAX_PROBLEM_CHARACTERS = 300;
    private static final int MAGIC_BYTES = 4;

    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private static final Set<Encoding> PLAIN_VALUES =
            Set.of(Encoding.PLAIN, Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);

    private final byte[] file;
    private final int pagesEnd;
    private final FileMetaData metadata = new FileMetaData();
    private final List<RowGroup> groups = new ArrayList<>();
    private final List<SchemaElement> leaves = new ArrayList<>();
    private Set<String> columnNames = Set.of();
    private long values;
    private int pageCount;
    private long pageBytes;
    private boolean hasChecksums = true;
    private boolean isUnambiguous = true;
    private boolean hasPlainValues = true;
    private boolean hasBoundedFloats;

    private PostedFooter(byte[] file) {
        this.file = file;
        this.pagesEnd = file.length - TRAILER_BYTES - length(file);
    }

    /** Refuses anything but a whole, plain Parquet file with at least one row. */
    public static PostedFooter of(byte[] file) {
        PostedFooter footer = new PostedFooter(file);
        try {
            footer.read();
        } catch (RequestException refusal) {
            throw refusal;
        } catch (TException | RuntimeException | StackOverflowError problem) {
            // Generated code skips unknown fields to any depth.
            throw damaged("its footer or a page's header cannot be decoded");
        }
        return footer;
    }

    /** The most memory that {@link #of} may take. */
    public static long heapBytes(byte[] file) {
        return (long) length(file) * HEAP_BYTES_PER_BYTE;
    }

    public long rows() {
        return metadata.num_rows;
    }

    /** In all columns, nulls included. */
    public long values() {
        return values;
    }

    /** Each group comes before its children. Files whose lists are equal have the same columns. */
    public List<SchemaElement> schema() {
        return metadata.schema;
    }

    /** Of the top level. */
    public Set<String> columnNames() {
        return columnNames;
    }

    /** Whether every page has a checksum. Otherwise only decoding can show that they are sound. */
    public boolean hasChecksums() {
        return hasChecksums;
    }

    /** Whether only decoding can show that no bound leaves a NaN out. Java's writers make a NaN the upper bound. */
    public boolean mayHideNans() {
        return hasBoundedFloats && !isByJava();
    }

    public boolean mayRepeatKeys() {
        return MapWriters.mayRepeatKeys(metadata);
    }

    public boolean isByJava() {
        return metadata.isSetCreated_by() && metadata.created_by.startsWith("parquet-mr ");
    }

    /** What the writer has noted in the footer under a key. */
    public List<String> notes(String key) {
        return metadata.isSetKey_value_metadata()
                ? metadata.key_value_metadata.stream()
                        .filter(note -> note.key.equals(key))
                        .map(note -> note.value)
                        .toList()
                : List.of();
    }

    /** Or a dictionary's. Only the pages tell, since the footer lists the encodings of values and levels as one. */
    boolean hasPlainValues() {
        return hasPlainValues;
    }

    /** Whether nothing in the footer or the pages' headers is unknown or at odds, and so left to each reader to judge. */
    boolean isUnambiguous() {
        return isUnambiguous;
    }

    int pages() {
        return pageCount;
    }

    StoredFile stored() {
        return new StoredFile(file, metadata);
    }

    int fileBytes() {
        return file.length;
    }

    /** Its positions are those in the file. */
    ByteBuffer bytes(long offset, long length) {
        return ByteBuffer.wrap(file, (int) offset, (int) length);
    }

    List<SchemaElement> leaves() {
        return leaves;
    }

    /** Those that have rows. Each has a chunk for each leaf of the schema, in order. */
    List<RowGroup> groups() {
        return groups;
    }

    boolean hasEmptyGroups() {
        return groups.size() < metadata.row_groups.size();
    }

    /** Without this, Parquet gives a column's bounds no meaning. */
    boolean isOrderedByType(int leaf) {
        return metadata.isSetColumn_orders()
                && metadata.column_orders.size() == leaves.size()
                && metadata.column_orders.get(leaf).isSetTYPE_ORDER();
    }

    /** Names come from the file, and may be of any length. */
    static RequestException refusal(String problem) {
        return Failure.INVALID.because(Ascii.truncate(problem, MAX_PROBLEM_CHARACTERS, "..."));
    }

    private static int length(byte[] file) {
        if (file.length < MAGIC_BYTES || !hasMagic(file, 0)) {
            throw refusal("the body is not a plain Parquet file: it does not begin with PAR1");
        }
        if (file.length < MAGIC_BYTES + TRAILER_BYTES || !hasMagic(file, file.length - MAGIC_BYTES)) {
            throw refusal("the Parquet file is cut short, or was never closed: it does not end with PAR1");
        }
        int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - TRAILER_BYTES);
        require(length > 0 && length <= file.length - MAGIC_BYTES - TRAILER_BYTES, "its footer's length is impossible");
        if (length > MAX_BYTES) {
            throw Failure.TOO_LARGE.because(
                    "the file's footer is over %d MiB; write fewer row groups".formatted(MAX_BYTES >> 20));
        }
        return length;
    }

    private static boolean hasMagic(byte[] file, int offset) {
        return Arrays.equals(file, offset, offset + MAGIC_BYTES, ParquetFileWriter.MAGIC, 0, MAGIC_BYTES);
    }

    private void read() throws TException {
        decode(bytes(pagesEnd, file.length - TRAILER_BYTES - pagesEnd), metadata);
        if (metadata.isSetEncryption_algorithm()) {
            throw refusal("the Parquet file is encrypted");
        }
        long rows = 0;
        for (RowGroup group : metadata.row_groups) {
            require(group.num_rows >= 0, "a row group's count of rows is negative");
            rows = Math.addExact(rows, group.num_rows);
            if (group.num_rows > 0) {
                groups.add(group);
            }
        }
        require(rows == metadata.num_rows, "its row groups do not add up to its count of rows");
        if (rows == 0) {
            throw refusal("the Parquet file has no rows");
        }
        if (rows > Integer.MAX_VALUE) {
            throw Failure.TOO_LARGE.because("a file has at most %d rows".formatted(Integer.MAX_VALUE));
        }
        Iterator<SchemaElement> nodes = metadata.schema.iterator();
        columnNames = checkChildren(nodes.next(), nodes, new ArrayList<>(), Levels.ROOT);
        require(!nodes.hasNext(), "its schema has columns outside the root");
        for (RowGroup group : groups) {
            require(group.columns.size() == leaves.size(), "a row group has other columns than the schema");
            isUnambiguous &= FooterHints.placeInFile(group, pagesEnd);
        }
    }

    /** Returns their names. */
    private Set<String> checkChildren(
            SchemaElement parent, Iterator<SchemaElement> nodes, List<String> path, Levels outer) throws TException {
        require(parent.num_children > 0 && !parent.isSetType(), "its schema has a group with no columns");
        require(path.size() < MAX_DEPTH, "its columns are nested too deep");
        Set<String> names = new HashSet<>();
        for (int left = parent.num_children; left > 0; left--) {
            SchemaElement node = nodes.next();
            if (!names.add(node.name)) {
                throw refusal("the file has two columns named '%s'".formatted(node.name));
            }
            path.add(node.name);
            Levels levels = outer.below(node);
            if (node.isSetType() && node.num_children == 0) {
                for (RowGroup group : groups) {
                    checkChunk(group, node, path, levels);
                }
                leaves.add(node);
            } else {
                checkChildren(node, nodes, path, levels);
            }
            path.removeLast();
        }
        return names;
    }

    private void checkChunk(RowGroup group, SchemaElement leaf, List<String> path, Levels levels) throws TException {
        ColumnChunk place = group.columns.get(leaves.size());
        ColumnMetaData chunk = place.meta_data;
        require(!place.isSetFile_path() || place.file_path.isEmpty(), "its pages are in another file");
        require(
                chunk.type == leaf.type && chunk.path_in_schema.equals(path),
                "a row group has other columns than the schema");
        require(
                levels.repetition() > 0 ? chunk.num_values >= group.num_rows : chunk.num_values == group.num_rows,
                "a column's count of values does not fit the count of rows");
        // Pages that are decoded by the wrong levels can give other values, so a rewrite would not mend this.
        require(
                !chunk.isSetSize_statistics() || levels.fit(chunk.size_statistics),
                "a column counts other levels than its schema has");
        long start = StoredFile.start(chunk);
        long bytes = chunk.total_compressed_size;
        require(start >= MAGIC_BYTES && bytes > 0 && bytes <= pagesEnd - start, "a column lies outside the file");
        // Otherwise a small file could have its pages walked any number of times.
        pageBytes += bytes;
        require(pageBytes <= pagesEnd, "its columns overlap");
        require(
                countValues(bytes(start, bytes), chunk) == chunk.num_values,
                "a column's pages do not add up to its count of values");
        values += chunk.num_values;
        hasBoundedFloats |= (leaf.type == Type.FLOAT || leaf.type == Type.DOUBLE)
                && (place.isSetColumn_index_offset()
                        || (chunk.isSetStatistics()
                                && (chunk.statistics.isSetMax_value() || chunk.statistics.isSetMax())));
    }

    private long countValues(ByteBuffer pages, ColumnMetaData chunk) throws TException {
        long unpackedBytes = pages.remaining();
        long count = 0;
        Set<PageKind> kinds = new HashSet<>();
        while (pages.hasRemaining()) {
            PageHeader page = new PageHeader();
            decode(pages, page);
            unpackedBytes += page.uncompressed_page_size - (long) page.compressed_page_size;
            int bytes = page.compressed_page_size;
            require(
                    bytes >= 0 && bytes <= pages.remaining() && page.uncompressed_page_size >= 0,
                    "a page lies outside its column");
            if (page.isSetCrc()) {
                CRC32 checksum = new CRC32();
                checksum.update(file, pages.position(), bytes);
                require((int) checksum.getValue() == page.crc, "a page does not match its checksum");
            }
            hasChecksums &= page.isSetCrc();
            pages.position(pages.position() + bytes);
            int inPage = values(page);
            require(inPage >= 0, "a page's count of values is negative");
            count += inPage;
            pageCount++;
            kinds.add(PageKind.of(page));
        }
        hasPlainValues &= kinds.stream()
                .allMatch(kind -> kind.type() == PageType.DICTIONARY_PAGE
                        || (kind.type() == PageType.DATA_PAGE && PLAIN_VALUES.contains(kind.encoding())));
        isUnambiguous &= FooterHints.listEncodingsOf(kinds, chunk);
        // Parquet's Java library forgives a page that unpacks to less than it says.
        isUnambiguous &= unpackedBytes == chunk.total_uncompressed_size;
        return count;
    }

    /** Java passes over unknown fields and enums, and mends bad UTF-8. What it has understood encodes to the same bytes. */
    private void decode(ByteBuffer unread, TBase<?, ?> structure) throws TException {
        int start = unread.position();
        structure.read(BoundedThrift.of(unread));
        ByteArrayOutputStream again = new ByteArrayOutputStream(unread.position() - start);
        try {
            structure.write(new TCompactProtocol(new TIOStreamTransport(again)));
            isUnambiguous &= Arrays.equals(again.toByteArray(), 0, again.size(), file, start, unread.position());
        } catch (TException | RuntimeException unknownPart) {
            isUnambiguous = false;
        }
    }

    static int values(PageHeader page) {
        return switch (page.type) {
            case DATA_PAGE -> page.data_page_header.num_values;
            case DATA_PAGE_V2 -> page.data_page_header_v2.num_values;
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw damaged(problem);
        }
    }

    private static RequestException damaged(String problem) {
        return refusal("the Parquet file is damaged: " + problem);
    }
}
