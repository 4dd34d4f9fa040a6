package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.WritableRows;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sorted rows under a {@link RowStore}. A crash takes them back to some earlier {@link #store}. */
public interface Database {
    /** Runs a command. Its writes show to later commands and snapshots at once, and to the other methods once stored. */
    ByteString run(Function<WritableRows, ByteString> command);

    /** Whether enough writes wait that they should be stored. */
    boolean isFull();

    /** The writes that are not yet stored, with null for a delete. */
    void forEachWaiting(BiConsumer<byte[], byte @Nullable []> target);

    /** Stores all the writes so far, and one reserved row, atomically. */
    void store(byte[] reservedKey, byte[] value);

    /** Whether a full disk has left stored writes on the heap. Such rows serve, but fail every flush until reopened. */
    default boolean hasUnwritten() {
        return false;
    }

    byte @Nullable [] stored(byte[] key);

    RowSnapshot snapshot(Runnable onClose);

    /** Live files and write buffers. */
    long sizeBytes();

    /** Waits until what was stored is on disk. */
    void flush();

    /** Names what has been stored so far, for a later purge. */
    long mark();

    /** Whether a purge would rewrite anything. */
    boolean needsPurge(long mark);

    /** Rids the files of what was deleted or overwritten before the mark. The last traces of keys go with the next flush. */
    void purge(long mark);

    /** Makes a purge that is under way, and any later one, throw soon. From any thread, before {@link #close}. */
    default void cancelPurges() {}

    /** Makes a consistent copy in a new directory. */
    void checkpoint(Path directory);

    /** Reads every block against its checksum, and runs {@code betweenFiles}, which may throw to end the check. */
    void verify(Runnable betweenFiles);

    void close();
}
