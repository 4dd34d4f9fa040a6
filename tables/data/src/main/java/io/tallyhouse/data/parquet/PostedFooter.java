package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.parquet.format.ColumnMetaData._Fields.CODEC;
import static org.apache.parquet.format.ColumnMetaData._Fields.DATA_PAGE_OFFSET;
import static org.apache.parquet.format.ColumnMetaData._Fields.DICTIONARY_PAGE_OFFSET;
import static org.apache.parquet.format.ColumnMetaData._Fields.NUM_VALUES;
import static org.apache.parquet.format.ColumnMetaData._Fields.PATH_IN_SCHEMA;
import static org.apache.parquet.format.ColumnMetaData._Fields.SIZE_STATISTICS;
import static org.apache.parquet.format.ColumnMetaData._Fields.STATISTICS;
import static org.apache.parquet.format.ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE;
import static org.apache.parquet.format.ColumnMetaData._Fields.TOTAL_UNCOMPRESSED_SIZE;
import static org.apache.parquet.format.ColumnMetaData._Fields.TYPE;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.columns.FooterSchema;
import io.tallyhouse.data.columns.MapWriters;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.parquet.FooterHints.Levels;
import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a file that a node holds in memory, checked against the file's page headers and checksums. It is safe on
 * any bytes: every length is bounded and no page is decoded. It stops at a {@link Tape}, since Parquet's own reader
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

    private static final Shape FOOTER = Shape.of(FileMetaData.class);

    private final byte[] file;
    private final int pagesEnd;
    private final Tape tape;
    private final ThriftStruct metadata;
    private final boolean mayBePadded;
    private final List<ThriftStruct> groups = new ArrayList<>();
    private Set<String> columnNames = Set.of();
    private int nodesSeen;
    private int leafCount;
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
        this.tape = new Tape(file, pagesEnd, file.length - TRAILER_BYTES);
        this.metadata = tape.nextStruct(FOOTER);
        this.mayBePadded = StoredFile.padsPages(writer());
    }

    /** Refuses anything but a whole, plain Parquet file with at least one row. */
    public static PostedFooter of(byte[] file) {
        try {
            PostedFooter footer = new PostedFooter(file);
            footer.check();
            return footer;
        } catch (RequestException refusal) {
            throw refusal;
        } catch (RuntimeException | StackOverflowError problem) {
            // Unknown fields are skipped to any depth, as Parquet's own reader does.
            throw damaged("its footer or a page's header cannot be decoded");
        }
    }

    /** The most memory that {@link #of} may take. */
    public static long heapBytes(byte[] file) {
        return (long) length(file) * HEAP_BYTES_PER_BYTE;
    }

    public long rows() {
        return metadata.number(FileMetaData._Fields.NUM_ROWS);
    }

    /** In all columns, nulls included. */
    public long values() {
        return values;
    }

    /** Each group comes before its children. It is decoded at each call. */
    public List<SchemaElement> schema() {
        return nodes().decode(SchemaElement::new);
    }

    /** Files in which these are equal have the same columns. They are part of the file, so copy them to keep them. */
    public ByteString schemaBytes() {
        return UnsafeByteOperations.unsafeWrap(nodes().encoded());
    }

    /** The size of {@link #schema}. */
    public int nodeCount() {
        return nodes().size();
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
        return MapWriters.mayRepeatKeys(
                new FooterSchema(nodes()),
                writer(),
                !notesUnder(MapWriters.ICEBERG_NOTE).isEmpty());
    }

    public boolean isByJava() {
        return writer().startsWith("parquet-mr ");
    }

    /** Files in which these are equal have the same notes. */
    public ByteBuffer notesBytes() {
        return metadata.has(FileMetaData._Fields.KEY_VALUE_METADATA)
                ? metadata.list(FileMetaData._Fields.KEY_VALUE_METADATA).encoded()
                : ByteBuffer.allocate(0);
    }

    /** What the writer has noted in the footer under a key. */
    public List<String> notes(String key) {
        return notesUnder(key).stream()
                .map(note -> note.has(KeyValue._Fields.VALUE) ? note.text(KeyValue._Fields.VALUE) : null)
                .toList();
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

    /** A new one over the file, for its pages' headers and its indexes. */
    Tape newTape() {
        return new Tape(file, 0, 0);
    }

    /** One leaf's pages in a row group. */
    ChunkPages pages(ThriftStruct group, int leaf, ColumnDescriptor column, Unpacker unpacker) {
        ThriftStruct chunk = chunk(group, leaf);
        checkArgument(hasPath(chunk, Arrays.asList(column.getPath())), "a row group lacks %s", column);
        checkArgument(!place(group, leaf).has(ColumnChunk._Fields.CRYPTO_METADATA), "%s is encrypted", column);
        ByteBuffer pages = bytes(start(chunk), chunk.number(TOTAL_COMPRESSED_SIZE));
        return new ChunkPages(
                codec(chunk), chunk.number(NUM_VALUES), column, rowsIn(group), mayBePadded, pages, tape, unpacker);
    }

    int fileBytes() {
        return file.length;
    }

    /** Its positions are those in the file. */
    ByteBuffer bytes(long offset, long length) {
        return ByteBuffer.wrap(file, (int) offset, (int) length);
    }

    int leafCount() {
        return leafCount;
    }

    /** Those that have rows. Each has a chunk for each leaf of the schema, in order. */
    List<ThriftStruct> groups() {
        return groups;
    }

    /** The {@code ColumnChunk} of a leaf in a row group. */
    static ThriftStruct place(ThriftStruct group, int leaf) {
        return group.list(RowGroup._Fields.COLUMNS).struct(leaf);
    }

    /** The {@code ColumnMetaData} of a leaf in a row group. */
    static ThriftStruct chunk(ThriftStruct group, int leaf) {
        return place(group, leaf).required(ColumnChunk._Fields.META_DATA);
    }

    static CompressionCodec codec(ThriftStruct chunk) {
        return CompressionCodec.findByValue((int) chunk.number(CODEC));
    }

    static long start(ThriftStruct chunk) {
        return StoredFile.start(chunk.number(DICTIONARY_PAGE_OFFSET), chunk.number(DATA_PAGE_OFFSET));
    }

    boolean hasEmptyGroups() {
        return groups.size() < metadata.list(FileMetaData._Fields.ROW_GROUPS).size();
    }

    /** Without this, Parquet gives a column's bounds no meaning. */
    boolean isOrderedByType(int leaf) {
        Elements orders = metadata.list(FileMetaData._Fields.COLUMN_ORDERS);
        return orders.size() == leafCount && orders.struct(leaf).has(ColumnOrder._Fields.TYPE__ORDER);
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

    private Elements nodes() {
        return metadata.list(FileMetaData._Fields.SCHEMA);
    }

    private String writer() {
        return metadata.text(FileMetaData._Fields.CREATED_BY);
    }

    private List<ThriftStruct> notesUnder(String key) {
        Elements notes = metadata.list(FileMetaData._Fields.KEY_VALUE_METADATA);
        List<ThriftStruct> found = new ArrayList<>();
        for (int position = 0; position < notes.size(); position++) {
            if (notes.struct(position).text(KeyValue._Fields.KEY).equals(key)) {
                found.add(notes.struct(position));
            }
        }
        return found;
    }

    static long rowsIn(ThriftStruct group) {
        return group.number(RowGroup._Fields.NUM_ROWS);
    }

    private void check() {
        if (metadata.has(FileMetaData._Fields.ENCRYPTION_ALGORITHM)) {
            throw refusal("the Parquet file is encrypted");
        }
        long rows = 0;
        Elements listed = metadata.list(FileMetaData._Fields.ROW_GROUPS);
        for (int position = 0; position < listed.size(); position++) {
            ThriftStruct group = listed.struct(position);
            require(rowsIn(group) >= 0, "a row group's count of rows is negative");
            rows = Math.addExact(rows, rowsIn(group));
            if (rowsIn(group) > 0) {
                groups.add(group);
            }
        }
        require(rows == rows(), "its row groups do not add up to its count of rows");
        if (rows == 0) {
            throw refusal("the Parquet file has no rows");
        }
        if (rows > Integer.MAX_VALUE) {
            throw Failure.TOO_LARGE.because("a file has at most %d rows".formatted(Integer.MAX_VALUE));
        }
        columnNames = checkChildren(nextNode(), new ArrayList<>(), Levels.ROOT);
        require(nodesSeen == nodeCount(), "its schema has columns outside the root");
        for (ThriftStruct group : groups) {
            require(
                    group.list(RowGroup._Fields.COLUMNS).size() == leafCount,
                    "a row group has other columns than the schema");
            isUnambiguous &= FooterHints.placeInFile(group, pagesEnd);
        }
        isUnambiguous &= tape.wire().isCanonical();
    }

    private ThriftStruct nextNode() {
        return nodes().struct(nodesSeen++);
    }

    /** Returns their names. */
    private Set<String> checkChildren(ThriftStruct parent, List<String> path, Levels outer) {
        long children = parent.number(SchemaElement._Fields.NUM_CHILDREN);
        require(children > 0 && !parent.has(SchemaElement._Fields.TYPE), "its schema has a group with no columns");
        require(path.size() < MAX_DEPTH, "its columns are nested too deep");
        Set<String> names = new HashSet<>();
        for (long left = children; left > 0; left--) {
            ThriftStruct node = nextNode();
            String name = node.text(SchemaElement._Fields.NAME);
            if (!names.add(name)) {
                throw refusal("the file has two columns named '%s'".formatted(name));
            }
            path.add(name);
            Levels levels = outer.below(node);
            if (FooterSchema.isLeaf(node)) {
                for (ThriftStruct group : groups) {
                    checkChunk(group, node, path, levels);
                }
                leafCount++;
            } else {
                checkChildren(node, path, levels);
            }
            path.removeLast();
        }
        return names;
    }

    private void checkChunk(ThriftStruct group, ThriftStruct leaf, List<String> path, Levels levels) {
        ThriftStruct place = place(group, leafCount);
        require(place.length(ColumnChunk._Fields.FILE_PATH) == 0, "its pages are in another file");
        ThriftStruct chunk = place.required(ColumnChunk._Fields.META_DATA);
        require(
                chunk.number(TYPE) == leaf.number(SchemaElement._Fields.TYPE) && hasPath(chunk, path),
                "a row group has other columns than the schema");
        long count = chunk.number(NUM_VALUES);
        require(
                levels.repetition() > 0 ? count >= rowsIn(group) : count == rowsIn(group),
                "a column's count of values does not fit the count of rows");
        // Pages that are decoded by the wrong levels can give other values, so a rewrite would not mend this.
        require(levels.fit(chunk.struct(SIZE_STATISTICS)), "a column counts other levels than its schema has");
        long start = start(chunk);
        long bytes = chunk.number(TOTAL_COMPRESSED_SIZE);
        require(start >= MAGIC_BYTES && bytes > 0 && bytes <= pagesEnd - start, "a column lies outside the file");
        // Otherwise a small file could have its pages walked any number of times.
        pageBytes += bytes;
        require(pageBytes <= pagesEnd, "its columns overlap");
        require(
                countValues((int) start, (int) (start + bytes), chunk) == count,
                "a column's pages do not add up to its count of values");
        values += count;
        hasBoundedFloats |= (chunk.is(TYPE, Type.FLOAT) || chunk.is(TYPE, Type.DOUBLE))
                && (place.has(ColumnChunk._Fields.COLUMN_INDEX_OFFSET) || hasUpperBound(chunk.struct(STATISTICS)));
    }

    private static boolean hasPath(ThriftStruct chunk, List<String> path) {
        Elements names = chunk.list(PATH_IN_SCHEMA);
        boolean isSame = names.size() == path.size();
        for (int position = 0; isSame && position < path.size(); position++) {
            isSame = names.text(position).equals(path.get(position));
        }
        return isSame;
    }

    private static boolean hasUpperBound(@Nullable ThriftStruct statistics) {
        return statistics != null
                && (statistics.has(Statistics._Fields.MAX_VALUE) || statistics.has(Statistics._Fields.MAX));
    }

    private long countValues(int start, int end, ThriftStruct chunk) {
        long unpackedBytes = (long) end - start;
        long count = 0;
        long kinds = 0;
        for (int position = start; position < end; pageCount++) {
            tape.moveTo(position, end);
            ThriftStruct page = tape.nextStruct(PageHeaders.SHAPE);
            position = tape.wire().position();
            long bytes = page.number(PageHeader._Fields.COMPRESSED_PAGE_SIZE);
            long unpacked = page.number(PageHeader._Fields.UNCOMPRESSED_PAGE_SIZE);
            unpackedBytes += unpacked - bytes;
            require(bytes >= 0 && bytes <= end - position && unpacked >= 0, "a page lies outside its column");
            checkSum(page, position, (int) bytes);
            position += (int) bytes;
            long inPage = PageKinds.values(page);
            require(inPage >= 0, "a page's count of values is negative");
            count += inPage;
            kinds |= PageKinds.of(page);
            tape.release(page);
        }
        hasPlainValues &= PageKinds.arePlain(kinds);
        isUnambiguous &= PageKinds.areListed(kinds, chunk);
        // Parquet's Java library forgives a page that unpacks to less than it says.
        isUnambiguous &= unpackedBytes == chunk.number(TOTAL_UNCOMPRESSED_SIZE);
        return count;
    }

    private void checkSum(ThriftStruct page, int start, int bytes) {
        if (!page.has(PageHeader._Fields.CRC)) {
            hasChecksums = false;
            return;
        }
        CRC32 checksum = new CRC32();
        checksum.update(file, start, bytes);
        require((int) checksum.getValue() == page.number(PageHeader._Fields.CRC), "a page does not match its checksum");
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
