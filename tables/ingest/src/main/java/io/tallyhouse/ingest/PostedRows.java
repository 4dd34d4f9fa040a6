package io.tallyhouse.ingest;

import io.tallyhouse.data.columns.HeapBytes;
import io.tallyhouse.data.decoder.HeldFile;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.function.ObjLongConsumer;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Decodes one posted file, and refuses it if it is damaged, too large, or has a value that its column cannot hold. */
final class PostedRows {
    /** A few bytes of Parquet can stand for any number of values, so these two bound the time. */
    private static final long MAX_VALUES = 50_000_000;

    private static final long MAX_DECODED_BYTES = 4L << 30;
    private static final int MAX_BATCHES_AFTER_REFUSAL = 1000;

    private final byte[] content;
    private final TableLayout layout;
    private final Encoders.Allowance memory;
    private final PostedFooter footer;
    private final ValueRules rules;
    private long decodedBytes;
    private @Nullable RequestException refusal;
    private int batchesAfterRefusal;

    PostedRows(byte[] content, TableLayout layout, Encoders.Allowance memory) {
        memory.use(PostedFooter.heapBytes(content));
        this.content = content;
        this.layout = layout;
        this.memory = memory;
        this.footer = PostedFooter.of(content);
        this.rules = new ValueRules(layout.schema(), new WriterNotes(footer::notes));
    }

    static RequestException tooLarge(String contents) {
        return Failure.TOO_LARGE.because("the file must be decoded, and has %s; send it in parts".formatted(contents));
    }

    PostedFooter footer() {
        return footer;
    }

    /** @param each gets a row and about how many bytes it takes */
    void forEach(ReaderProcesses readers, ObjLongConsumer<StructLike> each) {
        // A column that the file lacks is a null in each row.
        if (Math.max(footer.values(), footer.rows() * layout.schema().columns().size()) > MAX_VALUES) {
            throw tooLarge("over %d values".formatted(MAX_VALUES));
        }
        try {
            HeldFile.open(content, footer.rows(), FileShape.forDecoding(footer, layout), readers, this::stopIfLong)
                    .forEachRow(layout.schema(), (row, position) -> take(row, position, each));
        } catch (UnreadableFileException unreadable) {
            throw Failure.INVALID.because("the Parquet file cannot be read: " + unreadable.getMessage());
        }
    }

    private void take(StructLike row, int position, ObjLongConsumer<StructLike> each) {
        try {
            rules.check(row);
            long bytes = HeapBytes.of(row);
            decodedBytes += bytes;
            if (decodedBytes > MAX_DECODED_BYTES) {
                throw tooLarge("over %d GiB of decoded rows".formatted(MAX_DECODED_BYTES >> 30));
            }
            each.accept(row, bytes);
        } catch (RequestException refused) {
            refusal = refused.failure().because("row %d: %s".formatted(position + 1, refused.getMessage()), refused);
            throw refusal;
        }
    }

    /** The rest of a refused file is let go by, which saves starting another process, but only so much of it. */
    private void stopIfLong() {
        if (refusal != null && ++batchesAfterRefusal > MAX_BATCHES_AFTER_REFUSAL) {
            throw refusal;
        }
        memory.giveWayIfOverdue();
    }
}
