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
    record History(long floor, SnapshotLine line, List<ListedSnapshot> tagged) {
        /** What one request unpacks must not stay in the cache. */
        History closed() {
            return new History(floor, line.closed(), tagged);
        }
    }

    private static final History NONE = new History(Long.MAX_VALUE, SnapshotLine.EMPTY, List.of());

    private final Tables tables;
    private final int maxListed;
    private final long maxLineBytes;
    private final Cache<TableEra, History> cache;
    private final WrittenBlocks written;

    /** For each table, the last snapshot that came without its history. */
    private final Cache<TableEra, ListedSnapshot> single;

    public Histories(Tables tables, long cacheBytes, int maxListed, long maxLineBytes) {
        this.tables = tables;
        this.maxListed = maxListed;
        this.maxLineBytes = maxLineBytes;
        this.single =
                RecentlyUsed.cache(cacheBytes / 100, (TableEra _, ListedSnapshot snapshot) -> snapshot.weightBytes());
        this.cache =
                RecentlyUsed.cache(cacheBytes / 2 - cacheBytes / 100, (TableEra _, History history) -> weight(history));
        this.written = new WrittenBlocks(cacheBytes / 2);
    }

    WrittenBlocks written() {
        return written;
    }

    /**
     * The line ends at the version's snapshot. It starts above the floor if older ones are gone or do not fit.
     *
     * @param atHand consecutive snapshots that need not be read
     */
    History of(
            TableId table, TableVersion version, Definition definition, List<Long> restorePoints, SnapshotLine atHand) {
        if (version.snapshotId() == 0) {
            return NONE;
        }
        TableEra key = TableEra.of(table, definition);
        IdLine ids = IdLine.of(definition);
        History known = known(key);
        long first = Math.max(version.floor(), ids.firstOfLast(maxListed, version.snapshotId()));
        boolean isKnown = known.floor() == first && known.line().getLast().id() == version.snapshotId();
        SnapshotLine line = isKnown ? known.line() : line(key, ids, known, first, version.snapshotId(), atHand);
        History history = new History(
                first,
                line,
                tagged(
                        key,
                        known.tagged(),
                        Stream.concat(definition.getTagsMap().values().stream(), restorePoints.stream())
                                .toList(),
                        line.firstId()));
        if (isKnown && history.tagged().equals(known.tagged())) {
            return known;
        }
        if (known.line().isEmpty() || known.line().getLast().id() < version.snapshotId() || first <= known.floor()) {
            cache.put(key, history.closed());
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
        return known(key)
                .line()
                .withId(snapshotId)
                .or(() -> Optional.ofNullable(single.getIfPresent(key)).filter(last -> last.id() == snapshotId))
                .orElseGet(() -> fetch(key, snapshotId));
    }

    private History known(TableEra key) {
        return Objects.requireNonNullElse(cache.getIfPresent(key), NONE).closed();
    }

    private SnapshotLine line(TableEra key, IdLine ids, History known, long first, long last, SnapshotLine atHand) {
        SnapshotLine line = known.floor() <= first ? known.line().within(first, last) : SnapshotLine.EMPTY;
        long next = ids.next(line.isEmpty() ? first - 1 : line.getLast().id());
        while (next <= last) {
            SnapshotLine page = page(key, next, last, atHand);
            if (page.isEmpty() || page.firstId() > last) {
                return SnapshotLine.unpacked(List.of(fetch(key, last)));
            }
            SnapshotLine before = page.firstId() > next ? SnapshotLine.EMPTY : line;
            line = before.plus(page.within(next, last)).fitting(maxLineBytes);
            next = ids.next(line.getLast().id());
        }
        return line;
    }

    private SnapshotLine page(TableEra key, long next, long last, SnapshotLine atHand) {
        SnapshotLine page = atHand.within(next, last);
        return !page.isEmpty() && page.firstId() == next
                ? page
                : SnapshotLine.unpacked(SnapshotPages.list(tables.encodedSnapshots(
                        TableRef.byId(key.table()), next - 1, (int) Math.min(PAGE, last - next + 1))));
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
        return Ints.saturatedCast(history.line().weightBytes()
                + history.tagged().stream()
                        .mapToLong(ListedSnapshot::weightBytes)
                        .sum());
    }
}
