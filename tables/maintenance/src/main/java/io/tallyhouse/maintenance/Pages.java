package io.tallyhouse.maintenance;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Paged listings as sequences that hold one page at a time. */
public final class Pages {
    public static final int SIZE = 1000;

    private Pages() {}

    public static Iterable<StoredObject> objects(ObjectStore store, TableId table) {
        return keyed("", StoredObject::key, after -> store.list(table.keyPrefix(), after, SIZE));
    }

    public static Iterable<FileEntry> files(Tables tables, TableId table, FileScan.Builder scan) {
        return tokened(token -> tables.files(
                TableRef.byId(table), scan.setLimit(SIZE).setPageToken(token).build()));
    }

    /** Without their statistics. */
    public static Iterable<FileEntry> changes(
            Tables tables, TableId table, ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot) {
        return changes(
                tables, table, scan(direction, afterSnapshot, throughSnapshot).setWithoutStatistics(true));
    }

    /** With their statistics. */
    public static Iterable<FileEntry> additions(
            Tables tables, TableId table, long afterSnapshot, long throughSnapshot) {
        return changes(tables, table, scan(ChangeScan.Direction.ADDED, afterSnapshot, throughSnapshot));
    }

    private static ChangeScan.Builder scan(ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot) {
        return ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(afterSnapshot)
                .setThroughSnapshot(throughSnapshot)
                .setLimit(SIZE);
    }

    private static Iterable<FileEntry> changes(Tables tables, TableId table, ChangeScan.Builder scan) {
        return tokened(token -> tables.changes(table, scan.setPageToken(token).build()));
    }

    /** A listing that goes on from the key of its last item, and ends with an empty page. */
    public static <K, T> Iterable<T> keyed(K start, Function<T, K> keyOf, Function<K, List<T>> pageAfter) {
        return () -> Stream.iterate(
                        pageAfter.apply(start),
                        page -> !page.isEmpty(),
                        page -> pageAfter.apply(keyOf.apply(page.getLast())))
                .flatMap(List::stream)
                .iterator();
    }

    private static Iterable<FileEntry> tokened(Function<ByteString, FilePage> read) {
        return () -> Stream.iterate(
                        read.apply(ByteString.EMPTY),
                        Objects::nonNull,
                        page -> page.getNextPageToken().isEmpty() ? null : read.apply(page.getNextPageToken()))
                .flatMap(page -> page.getFilesList().stream())
                .iterator();
    }
}
