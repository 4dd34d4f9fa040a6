package io.tallyhouse.torture.client;

import static java.util.Comparator.comparingLong;

import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.client.Commit;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** The ways of committing to one table. */
final class TortureWriter {
    private static final int STAGED_FILES = 540;
    private static final int UPLOADERS = 16;
    private static final int REMEMBERED = 200;

    private final Caller caller;
    private final TorturedTable table;
    private final Deque<SentChange> landed = new ArrayDeque<>();

    TortureWriter(Caller caller, TorturedTable table) {
        this.caller = caller;
        this.table = table;
    }

    void append() {
        send(SentChange.append(caller, table, uploadRows(1 + caller.random().nextInt(3))));
    }

    void appendStaged() {
        List<DataFile> files = Parallel.map(
                "uploads",
                STAGED_FILES,
                UPLOADERS,
                new PrintWriter(java.io.Writer.nullWriter()),
                _ -> table.uploadRow());
        send(SentChange.append(caller, table, files));
    }

    /** The Java client resends by itself, and what it then reports is held to the same promises. */
    void appendByJavaClient() {
        List<DataFile> files = uploadRows(2);
        Commit commit = Commit.append(files);
        History history = caller.history();
        Effect.append(table, files, Terms.ANY_HEAD, 0)
                .record(history, table, commit.key().toString(), "java");
        long beginUs = history.nowUs();
        try {
            long snapshotId = table.handle().commit(commit);
            history.add(new Answered(history.since(beginUs), "any", commit.key().toString(), 200, snapshotId, ""));
        } catch (RequestException failed) {
            history.add(new Answered(
                    history.since(beginUs),
                    "any",
                    commit.key().toString(),
                    failed.failure().httpStatus(),
                    0,
                    String.valueOf(failed.getMessage())));
        }
    }

    void appendOnBase() {
        List<DataFile> files = uploadRows(2);
        long base = caller.insist(() -> caller.get(table.route("/head"))).snapshotId();
        send(SentChange.commit(
                caller, table, Commit.append(files).onBase(base), Effect.append(table, files, Terms.BASE, base)));
    }

    /** Overwrites one of the newest files, which rivals and compaction want too, or deletes a row of any. */
    void rewrite() {
        List<DataFile> added = uploadRows(1);
        ListedPages head = ListedPages.fetch(caller, table.route("/files"));
        List<String> known = head.data().stream()
                .sorted(comparingLong(ListedPages.File::sequenceNumber).reversed())
                .map(ListedPages.File::location)
                .filter(table.contents()::containsKey)
                .toList();
        if (known.isEmpty()) {
            return;
        }
        long read = head.snapshotId();
        if (caller.random().nextInt(4) == 0) {
            List<Integer> rows = Objects.requireNonNull(
                            table.contents().get(known.get(caller.random().nextInt(known.size()))))
                    .rows();
            int row = rows.get(caller.random().nextInt(rows.size()));
            Commit delete =
                    Commit.delete(List.of(table.uploadDeleteOf(row)), List.of()).readAt(read);
            send(SentChange.commit(
                    caller,
                    table,
                    delete,
                    new Effect(Terms.READ, read, RowIds.NONE, RowIds.of(IntStream.of(row)), List.of())));
            return;
        }
        List<String> removed = List.of(known.getFirst());
        boolean strict = caller.random().nextInt(4) == 0;
        Commit overwrite = Commit.overwrite(added, removed);
        Effect effect = new Effect(
                strict ? Terms.BASE : Terms.READ,
                read,
                table.rowsIn(added.stream().map(DataFile::location)),
                table.rowsIn(removed.stream()),
                removed);
        caller.rest(strict ? 0 : 300);
        SentChange.commit(caller, table, strict ? overwrite.onBase(read) : overwrite.readAt(read), effect)
                .settle(caller);
    }

    /** A commit that is given up must never land later if it was refused, and whole or not at all if it was not. */
    AttemptReply send(SentChange change) {
        AttemptReply reply = switch (caller.random().nextInt(8)) {
            case 0, 1 -> change.attempt(caller);
            case 2 -> change.settleTwice(caller);
            default -> change.settle(caller);
        };

        if (reply.isSuccess()) {
            landed.addLast(change);
        }
        // By now the oldest has long expired, and its files have been compacted and collected.
        SentChange earlier = landed.size() > REMEMBERED ? landed.pollFirst() : landed.peekLast();
        if (earlier != null && caller.random().nextInt(8) == 0) {
            earlier.attempt(caller);
        }
        return reply;
    }

    private List<DataFile> uploadRows(int count) {
        return Stream.generate(table::uploadRow).limit(count).toList();
    }
}
