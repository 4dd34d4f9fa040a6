package io.tallyhouse.catalog.table;

import com.google.common.collect.Sets;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** What a table should do, said as plainly as possible: every snapshot is a whole set of files, kept for ever. */
final class TableModel {
    record Lease(long snapshotId, long endMs) {}

    /** A file over one stretch of the history. It is live if {@code removed} is zero. */
    record Entry(String path, long added, long removed) {
        static Entry of(FileEntry file) {
            return new Entry(file.getPath(), file.getAddedSnapshot(), file.getRemovedSnapshot());
        }
    }

    static final int MAX_SNAPSHOTS = 6;
    static final long MAX_AGE_MS = Duration.ofHours(10).toMillis();

    final List<Map<String, FileEntry>> snapshots = new ArrayList<>(List.of(Map.of()));
    final Map<Long, Lease> pins = new TreeMap<>();
    final Map<String, Long> tags = new TreeMap<>();
    long nowMs;
    long floor;
    boolean dropped;

    private final List<Long> timesMs = new ArrayList<>(List.of(0L));
    /** The snapshots that revived a file, or removed a delete file without replacing it. */
    private final TreeSet<Long> undeletes = new TreeSet<>();

    long head() {
        return snapshots.size() - 1;
    }

    Map<String, FileEntry> files(long snapshotId) {
        return snapshots.get((int) snapshotId);
    }

    boolean isListed(long snapshotId) {
        return !dropped && (snapshotId >= floor || tags.containsValue(snapshotId));
    }

    boolean isReadable(long snapshotId) {
        return isListed(snapshotId) || pins.values().stream().anyMatch(pin -> pin.snapshotId() == snapshotId);
    }

    boolean remembersKeyOf(long snapshotId) {
        return snapshotId >= floor
                || timesMs.get((int) snapshotId) + Duration.ofHours(1).toMillis() >= nowMs;
    }

    Set<String> neededPaths() {
        Set<String> needed = new HashSet<>();
        LongStream.rangeClosed(0, head())
                .filter(this::isReadable)
                .forEach(id -> needed.addAll(files(id).keySet()));
        return needed;
    }

    /** Every stretch that some file has had. */
    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        Map<String, Long> since = new TreeMap<>();
        for (int id = 1; id <= head(); id++) {
            long snapshotId = id;
            for (String gone : Sets.difference(files(id - 1).keySet(), files(id).keySet())) {
                entries.add(new Entry(gone, since.remove(gone), id));
            }
            files(id).keySet().forEach(path -> since.putIfAbsent(path, snapshotId));
        }
        since.forEach((path, added) -> entries.add(new Entry(path, added, 0)));
        return entries;
    }

    boolean isNeeded(Entry entry) {
        return LongStream.range(entry.added(), entry.removed() == 0 ? head() + 1 : entry.removed())
                .anyMatch(this::isReadable);
    }

    void advance(long millis) {
        nowMs += millis;
        pins.values().removeIf(pin -> pin.endMs() < nowMs);
    }

    /** Whether a commit that was prepared at an older snapshot would lose or undo something. */
    boolean conflicts(long read, SnapshotDraft draft) {
        List<String> touched = new ArrayList<>(draft.getRemoveList());
        draft.getAddList().stream()
                .map(FileEntry::getReferencedPath)
                .filter(path -> !path.isEmpty())
                .forEach(touched::add);
        for (long id = read; id <= head(); id++) {
            if (!files(id).keySet().containsAll(touched)) {
                return true;
            }
        }
        boolean replace = draft.getOperation() == Operation.REPLACE;
        List<FileEntry> rewritten = touched.stream()
                .map(files(read)::get)
                .filter(TableModel::isData)
                .toList();
        boolean carriesRows =
                !rewritten.isEmpty() && draft.getAddList().stream().anyMatch(TableModel::isData);
        boolean removesData =
                draft.getRemoveList().stream().map(files(read)::get).anyMatch(TableModel::isData);
        if ((replace || carriesRows || removesData) && undeletes.higher(read) != null) {
            return true;
        }
        return carriesRows
                && files(head()).values().stream()
                        .filter(file -> !isData(file) && !files(read).containsKey(file.getPath()))
                        .anyMatch(deletes -> rewritten.stream().anyMatch(file -> loses(deletes, file, replace)));
    }

    void apply(SnapshotDraft draft) {
        Map<String, FileEntry> next = new TreeMap<>(files(head()));
        boolean removesDeletes = draft.getRemoveList().stream().anyMatch(path -> !isData(next.get(path)));
        draft.getRemoveList().forEach(next::remove);
        draft.getAddList().forEach(file -> next.put(file.getPath(), file));
        publish(next, removesDeletes && draft.getOperation() != Operation.REPLACE);
    }

    void restore(long snapshotId) {
        Map<String, FileEntry> old = files(snapshotId);
        Map<String, FileEntry> now = files(head());
        publish(
                old,
                !now.keySet().containsAll(old.keySet())
                        || now.values().stream().anyMatch(file -> !isData(file) && !old.containsKey(file.getPath())));
    }

    /** The floor once expiry by age has fully caught up; it may lag, but never lead. */
    long floorByAge(long ageMs) {
        long allowed = floor;
        while (allowed < head() && timesMs.get((int) allowed + 1) + ageMs <= nowMs) {
            allowed++;
        }
        return allowed;
    }

    static boolean isData(FileEntry file) {
        return file.getKind() == FileKind.DATA;
    }

    private static boolean loses(FileEntry deletes, FileEntry file, boolean replace) {
        return deletes.getKind() == FileKind.POSITION_DELETES
                ? deletes.getReferencedPath().equals(file.getPath())
                : !replace && deletes.getPartition().equals(file.getPartition());
    }

    private void publish(Map<String, FileEntry> files, boolean undeleting) {
        snapshots.add(files);
        timesMs.add(nowMs);
        floor = Math.max(floor, head() - MAX_SNAPSHOTS + 1);
        if (undeleting) {
            undeletes.add(head());
        }
    }
}
