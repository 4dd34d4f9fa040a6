package io.tallyhouse.torture.client;

import io.tallyhouse.client.Commit;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Writes in one call, through the write buffer. The server names the files, so their rows are known once they are read. */
final class FilePoster {
    /** It fits the buffer, and a few make a pack that is large enough for the bucket. */
    private static final int BUFFERED_PADDING = 60_000;
    /** Too large for the buffer, and large enough for the bucket. */
    private static final int STORED_PADDING = 300_000;

    private static final int KEPT_FILES = 60;
    /** The footer's length and Parquet's magic number. */
    private static final int TAIL_BYTES = 8;

    private final Caller caller;
    private final TorturedTable table;
    private final TortureWriter writer;

    FilePoster(Caller caller, TorturedTable table) {
        this.caller = caller;
        this.table = table;
        this.writer = new TortureWriter(caller, table);
    }

    void post() {
        int padding = switch (caller.random().nextInt(20)) {
            case 0 -> STORED_PADDING;
            case 1, 2, 3, 4, 5 -> BUFFERED_PADDING;
            default -> 0;
        };
        int row = table.newRow();
        SentChange post = SentChange.postFile(caller, table, row, padded(TorturedTable.parquetOf(row), padding));
        caller.expectSuccess(writer.send(post), "a post of a file to " + table.id());
    }

    /** Removes files at random, so that packs lose some of theirs and are replaced, again and again. */
    void thin() {
        ListedPages head = ListedPages.fetch(caller, table.route("/files"));
        List<String> known = new ArrayList<>(head.data().stream()
                .map(ListedPages.File::location)
                .filter(table.contents()::containsKey)
                .toList());
        if (known.isEmpty()) {
            return;
        }
        Collections.shuffle(known, caller.random());
        List<String> removed = List.copyOf(known.subList(0, Math.max(1, known.size() - KEPT_FILES)));
        Commit delete = Commit.delete(List.of(), removed).readAt(head.snapshotId());
        Effect effect = new Effect(Terms.READ, head.snapshotId(), RowIds.NONE, table.rowsIn(removed.stream()), removed);
        SentChange.commit(caller, table, delete, effect).settle(caller);
    }

    /** Readers skip what lies between the last row group and the footer. */
    private byte[] padded(byte[] parquet, int paddingBytes) {
        byte[] padding = new byte[paddingBytes];
        caller.random().nextBytes(padding);
        int tail = parquet.length - TAIL_BYTES;
        int footer =
                tail - ByteBuffer.wrap(parquet).order(ByteOrder.LITTLE_ENDIAN).getInt(tail);
        return ByteBuffer.allocate(parquet.length + paddingBytes)
                .put(parquet, 0, footer)
                .put(padding)
                .put(parquet, footer, parquet.length - footer)
                .array();
    }
}
