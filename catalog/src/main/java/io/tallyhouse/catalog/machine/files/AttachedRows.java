package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.catalog.protocol.tables.BufferHeadOrBuilder;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds attached files by their numbers, in the buffer or in packs. */
public final class AttachedRows {
    private static final int MAX_PACK_BYTES = 4 << 20;
    private static final int MAX_PACK_FILES = 512;

    private AttachedRows() {}

    public static List<PackRow> find(TableView table, TableQuery.Attached wanted) {
        List<PackRow> found = new ArrayList<>();
        PackRow.Builder buffer = PackRow.newBuilder();
        Set<Long> numbers = Set.copyOf(wanted.getNumbersList());
        long seenThrough = -1;
        for (long number : wanted.getNumbersList()) {
            if (isBuffered(table, number)) {
                byte[] row = table.get(buffer(table).addLong(number));
                if (row != null) {
                    buffer.addFiles(wanted.getWithContent() ? file(row) : withoutContent(row));
                }
            } else if (number > seenThrough) {
                Optional<ScannedRow> row = packFor(table, number);
                seenThrough = row.map(ScannedRow::number).orElse(Long.MAX_VALUE);
                row.map(stored -> only(pack(stored.value()), file -> numbers.contains(file.getNumber())))
                        .filter(pack -> pack.getFilesCount() > 0)
                        .ifPresent(found::add);
            }
        }
        found.add(buffer.build());
        return found;
    }

    /** At least as many files as the page asks for, if there are so many. */
    public static List<PackRow> list(TableView table, TableQuery.Page page) {
        List<PackRow> found = new ArrayList<>();
        int left = page.getLimit();
        try (Rows.Cursor packs = table.scan(
                packKey(table, page.getFrom()).bytes(), table.key(RowKind.PACK).end())) {
            for (; left > 0 && packs.valid(); packs.next()) {
                found.add(only(pack(packs.value()), file -> file.getNumber() >= page.getFrom()));
                left -= found.getLast().getFilesCount();
            }
        }
        PackRow.Builder buffer = PackRow.newBuilder();
        try (Rows.Cursor files = scanBuffer(table, page.getFrom())) {
            for (; buffer.getFilesCount() < left && files.valid(); files.next()) {
                buffer.addFiles(withoutContent(files.value()));
            }
        }
        found.add(buffer.build());
        return found;
    }

    /** The files for the next pack, and for how long its upload may begin. */
    public static TableReply.Builder toPack(TableView table) {
        return TableReply.newBuilder()
                .addPacks(firstThinned(table)
                        .filter(thinned -> DueQueues.isDue(thinned.number(), table.now))
                        .map(thinned -> table.require(packKey(table, numberOfThinned(thinned)), PackRow.parser()))
                        .orElseGet(() -> oldestBuffered(table)))
                .setTimeMs(table.row.getWritesUntilMs() - table.now.logTimeMs());
    }

    static boolean isBuffered(TableView table, long number) {
        return number >= table.row.getBufferOrBuilder().getBufferedFrom();
    }

    static Key buffer(TableView table) {
        return new Key().addByte(Rows.BULKY).add(table.key(RowKind.BUFFERED).bytes());
    }

    /** It starts past the deletes of the files that were packed. */
    static Rows.Cursor scanBuffer(TableView table, long from) {
        long first = Math.max(from, table.row.getBufferOrBuilder().getBufferedFrom());
        return table.scan(buffer(table).addLong(first).bytes(), buffer(table).end());
    }

    static Key packKey(TableView table, long number) {
        return table.key(RowKind.PACK).addLong(number);
    }

    /** The only pack that can hold a file. */
    static Optional<ScannedRow> packFor(TableView table, long number) {
        return table
                .take(packKey(table, number).bytes(), table.key(RowKind.PACK).end(), 1)
                .stream()
                .findFirst();
    }

    static Optional<ScannedRow> firstThinned(TableView table) {
        BufferHeadOrBuilder head = table.row.getBufferOrBuilder();
        if (head.getThinnedPacks() == 0) {
            return Optional.empty();
        }
        byte[] from =
                table.key(RowKind.THINNED_PACK).addLong(head.getNextRepackMs()).bytes();
        return table.take(from, table.key(RowKind.THINNED_PACK).end(), 1).stream()
                .findFirst();
    }

    static long numberOfThinned(ScannedRow thinned) {
        return Key.longAt(thinned.suffix(), Long.BYTES);
    }

    static PackRow only(PackRow pack, Predicate<AttachedFile> kept) {
        return pack.toBuilder()
                .clearFiles()
                .addAllFiles(pack.getFilesList().stream().filter(kept).toList())
                .build();
    }

    public static PackRow pack(byte[] row) {
        return StoredMessages.parse(PackRow.parser(), row);
    }

    static AttachedFile file(byte[] row) {
        return StoredMessages.parseInPlace(AttachedFile.parser(), UnsafeByteOperations.unsafeWrap(row));
    }

    private static AttachedFile withoutContent(byte[] row) {
        return file(row).toBuilder().clearContent().build();
    }

    private static PackRow oldestBuffered(TableView table) {
        PackRow.Builder buffer = PackRow.newBuilder();
        try (Rows.Cursor files = scanBuffer(table, 0)) {
            for (int bytes = 0;
                    files.valid() && bytes < MAX_PACK_BYTES && buffer.getFilesCount() < MAX_PACK_FILES;
                    files.next()) {
                buffer.addFiles(file(files.value()));
                bytes += files.value().length;
            }
        }
        return buffer.build();
    }
}
