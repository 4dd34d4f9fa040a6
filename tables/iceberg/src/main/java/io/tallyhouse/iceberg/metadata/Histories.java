package io.tallyhouse.iceberg.metadata;

import com.google.common.cache.Cache;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Each table's encoded history, so that a load fetches only the snapshots that are new to this node. */
public final class Histories {
    private static final int PAGE = 1000;

    /**
     * A table's unbroken line of snapshots, and the tagged ones from before it.
     *
     * @param floor the line has all from here on that were retained and fit
     */
    record History(long floor, List<ListedSnapshot> line, List<ListedSnapshot> tagged, WrittenBlocks written) {}

    private static final History NONE = new History(Long.MAX_VALUE, List.of(), List.of(), new WrittenBlocks());

    private final Tables tables;
    private final int maxListed;
    private final long maxLineBytes;
    private final Cache<TableEra, History> cache;

    /** For each table, the last snapshot that came without its history. */
    private final Cache<TableEra, ListedSnapshot> single;

    public Histories(Tables tables, long cacheBytes, int maxListed, long maxLineBytes) {
        this.tables = tables;
        this.maxListed = maxListed;
        this.maxLineBytes = maxLineBytes;
        this.single =
                RecentlyUsed.cache(cacheBytes / 100, (TableEra _, ListedSnapshot snapshot) -> snapshot.weightBytes());
        this.cache =
                RecentlyUsed.cache(cacheBytes - cacheBytes / 100, (TableEra _, History history) -> weight(history));
    }

    /**
     * The line ends at the version's snapshot. It starts above the floor if older ones are gone or do not fit.
     *
     * @param atHand consecutive snapshots that need not be read
     */
    History of(
            TableId table,
            TableVersion version,
            Definition definition,
            List<Long> restorePoints,
            List<ListedSnapshot> atHand) {
        if (version.snapshotId() == 0) {
            return NONE;
        }
        TableEra key = TableEra.of(table, definition);
        IdLine ids = IdLine.of(definition);
        History known = Objects.requireNonNullElse(cache.getIfPresent(key), NONE);
        long first = Math.max(version.floor(), ids.firstOfLast(maxListed, version.snapshotId()));
        List<ListedSnapshot> line = line(key, ids, known, first, version.snapshotId(), atHand);
        History history = new History(
                first,
                line,
                tagged(
                        key,
                        known.tagged(),
                        Stream.concat(definition.getTagsMap().values().stream(), restorePoints.stream())
                                .toList(),
                        line.getFirst().id()),
                known.line().isEmpty() ? new WrittenBlocks() : known.written());
        if (known.line().isEmpty() || known.line().getLast().id() < version.snapshotId() || first <= known.floor()) {
            history.written().forgetBelow(line.getFirst().id());
            cache.put(key, history);
        }
        return history;
    }

    /** Zero if this node has none of the history. */
    long newestId(TableEra era) {
        History known = cache.getIfPresent(era);
        return known == null ? 0 : known.line().getLast().id();
    }

    void expect(TableEra era, ListedSnapshot snapshot) {
        single.put(era, snapshot);
    }

    /** Asks the catalog unless a load has lately listed the snapshot. */
    public ListedSnapshot snapshot(TableId table, Definition definition, long snapshotId) {
        TableEra key = TableEra.of(table, definition);
        return Objects.requireNonNullElse(cache.getIfPresent(key), NONE).line().reversed().stream()
                .takeWhile(snapshot -> snapshot.id() >= snapshotId)
                .filter(snapshot -> snapshot.id() == snapshotId)
                .findFirst()
                .or(() -> Optional.ofNullable(single.getIfPresent(key)).filter(last -> last.id() == snapshotId))
                .orElseGet(() -> fetch(key, snapshotId));
    }

    private List<ListedSnapshot> line(
            TableEra key, IdLine ids, History known, long first, long last, List<ListedSnapshot> atHand) {
        List<ListedSnapshot> line =
                new ArrayList<>(known.floor() <= first ? within(known.line(), first, last) : List.of());
        long next = ids.next(line.isEmpty() ? first - 1 : line.getLast().id());
        while (next <= last) {
            List<ListedSnapshot> page = page(key, next, last, atHand);
            if (page.isEmpty() || page.getFirst().id() > last) {
                return List.of(fetch(key, last));
            }
            if (page.getFirst().id() > next) {
                line.clear();
            }
            line.addAll(within(page, next, last));
            next = ids.next(line.getLast().id());
            dropWhatDoesNotFit(line);
        }
        return line;
    }

    private List<ListedSnapshot> page(TableEra key, long next, long last, List<ListedSnapshot> atHand) {
        List<ListedSnapshot> page = within(atHand, next, last);
        return !page.isEmpty() && page.getFirst().id() == next
                ? page
                : SnapshotPages.list(tables.encodedSnapshots(
                        TableRef.byId(key.table()), next - 1, (int) Math.min(PAGE, last - next + 1)));
    }

    private static List<ListedSnapshot> within(List<ListedSnapshot> line, long first, long last) {
        int from = 0;
        int to = line.size();
        while (from < to && line.get(from).id() < first) {
            from++;
        }
        while (from < to && line.get(to - 1).id() > last) {
            to--;
        }
        return line.subList(from, to);
    }

    private void dropWhatDoesNotFit(List<ListedSnapshot> line) {
        int from = line.size() - 1;
        long bytes = line.getLast().shownBytes();
        while (from > 0 && bytes + line.get(from - 1).shownBytes() <= maxLineBytes) {
            bytes += line.get(--from).shownBytes();
        }
        line.subList(0, from).clear();
    }

    /** A tag that has been dropped since the definition was read may have lost its snapshot, and is left out. */
    private List<ListedSnapshot> tagged(TableEra key, List<ListedSnapshot> known, Collection<Long> ids, long belowId) {
        Map<Long, ListedSnapshot> knownById = Maps.uniqueIndex(known, ListedSnapshot::id);
        List<ListedSnapshot> tagged = new ArrayList<>();
        for (long id : new TreeSet<>(ids).headSet(belowId)) {
            try {
                tagged.add(Objects.requireNonNullElseGet(knownById.get(id), () -> fetch(key, id)));
            } catch (RequestException failure) {
                if (failure.failure() != Failure.EXPIRED) {
                    throw failure;
                }
            }
        }
        return tagged;
    }

    private ListedSnapshot fetch(TableEra key, long snapshotId) {
        return ListedSnapshot.of(tables.snapshot(TableRef.byId(key.table()), snapshotId));
    }

    private static int weight(History history) {
        long bytes = 0;
        for (List<ListedSnapshot> snapshots : List.of(history.line(), history.tagged())) {
            for (ListedSnapshot snapshot : snapshots) {
                bytes += snapshot.weightBytes();
            }
        }
        return Ints.saturatedCast(bytes);
    }
}
