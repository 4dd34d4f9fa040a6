package io.tallyhouse.torture.client;

import com.google.common.collect.Iterables;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent.Kept;
import io.tallyhouse.torture.history.HistoryEvent.RowsSeen;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A pin or a hold, through which one snapshot is read. */
record Keeper(Caller caller, TorturedTable table, String name, long snapshotId, long untilUs, StorageKeys keys) {
    /** Files whose rows are not known yet are always fetched. */
    static final int SAMPLE = 12;

    /** Fetches about that many files, checks their bytes, and records the snapshot's rows. */
    void read(List<ListedPages.File> data, List<ListedPages.File> deletes, int sample) {
        long beginUs = caller.history().nowUs();
        int files = data.size() + deletes.size();
        for (ListedPages.File file : Iterables.concat(data, deletes)) {
            boolean wanted = !table.contents().containsKey(file.location())
                    || caller.random().nextInt(files) < sample;
            if (wanted && !fetch(file.location())) {
                return;
            }
        }
        // No client deletes by position, so the marks that engines are shown must reach no file.
        deletes.stream()
                .flatMap(file -> contentsOf(file).targets().stream())
                .filter(target -> data.stream().anyMatch(file -> file.location().equals(target)))
                .forEach(target -> caller.history().unexpected("a position delete names " + target));
        Map<Integer, Long> deletedBelow = new HashMap<>();
        deletes.forEach(file -> rowsOf(file).forEach(row -> deletedBelow.merge(row, file.sequenceNumber(), Math::max)));
        int[] rows = data.stream()
                .flatMap(
                        file -> rowsOf(file).filter(row -> file.sequenceNumber() >= deletedBelow.getOrDefault(row, 0L)))
                .mapToInt(Integer::intValue)
                .toArray();
        caller.history()
                .add(new RowsSeen(
                        caller.history().since(beginUs),
                        table.id(),
                        name,
                        snapshotId,
                        RowIds.of(Arrays.stream(rows)),
                        rows.length));
    }

    void failed(Span span, String failure) {
        caller.history().add(new Kept(span, table.id(), snapshotId, name, untilUs, failure));
    }

    private boolean fetch(String location) {
        AttemptReply reply = caller.insist(() -> caller.getObject(keys, location));
        if (!reply.isSuccess()) {
            failed(reply.span(), location + ": " + reply);
            return false;
        }
        FileContents known = table.contents()
                .computeIfAbsent(location, _ -> FileContents.of(reply.body().toByteArray()));
        if (!known.digest().equals(FileContents.digest(reply.body().toByteArray()))) {
            failed(reply.span(), location + " has other bytes than before, from " + reply.node());
        }
        return true;
    }

    private Stream<Integer> rowsOf(ListedPages.File file) {
        return contentsOf(file).rows().stream();
    }

    private FileContents contentsOf(ListedPages.File file) {
        return Objects.requireNonNull(table.contents().get(file.location()));
    }
}
