package io.tallyhouse.ingest;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.PostedFooter;
import org.jspecify.annotations.Nullable;

/** What a node remembers of the files with certain columns that are posted to one table. Thread-safe. */
final class KnownShape {
    /** What a footer's notes came to, if they did not get the file refused. */
    record Notes(HashCode digest, boolean arePlain, boolean hasOldTimestamps) {}

    private final FileShape shape;
    /** Arrow, pandas and Spark note their whole schemas, which take longer to read than a small file's rows. */
    private volatile @Nullable Notes last;

    KnownShape(FileShape shape) {
        this.shape = shape;
    }

    FileShape shape() {
        return shape;
    }

    /** Refuses a file whose values depend on its notes. */
    Notes notesOf(PostedFooter footer) {
        HashCode digest = Hashing.murmur3_128().hashBytes(footer.notesBytes());
        Notes notes = last;
        if (notes == null || !notes.digest().equals(digest)) {
            WriterNotes written = new WriterNotes(footer::notes);
            written.requireDispensable(footer.columnNames()::contains, _ -> true);
            notes = new Notes(digest, ArrowHints.arePlain(footer), written.hasOldTimestamps());
            last = notes;
        }
        return notes;
    }
}
