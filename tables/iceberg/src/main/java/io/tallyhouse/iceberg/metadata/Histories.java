package io.tallyhouse.iceberg.metadata;

import com.google.common.cache.Cache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Each table's encoded history, so that a load fetches and encodes only the snapshots that are new to this node. */
public final class Histories {
    private static final int PAGE = 1000;

    /**
     * A table's unbroken line of snapshots, and the tagged ones from before it.
     *
     * @param floor the line has all from here on that were retained and fit
     */
    record History(long floor, List<ListedSnapshot> line, List<ListedSnapshot> tagged) {}

    /** What a snapshot's encoding depends on besides the snapshot. */
    private record Key(TableEra era, int edition) {
        TableId table() {
            return era.table();
        }
    }

    private static final History NONE = new History(Long.MAX_VALUE, List.of(), List.of());

    private final Tables tables;
    private final int maxListed;
    private final long maxLineBytes;
    private final Cache<Key, History> cache;

    public Histories(Tables tables, long cacheBytes, int maxListed, long maxLineBytes) {
        this.tables = tables;
        this.maxListed = maxListed;
        this.maxLineBytes = maxLineBytes;
        this.cache = RecentlyUsed.cache(cacheBytes, (Key _, History history) -> weight(history));
    }

    /**
     * The line ends at the version's snapshot. It starts above the floor if older ones are gone or do not fit.
     *
     * @param atHand consecutive snapshots that need not be read
     */
    History of(TableId table, TableVersion version, Definition definition, List<Snapshot> atHand) {
        if (version.snapshotId() == 0) {
            return NONE;
        }
        Key key = new Key(TableEra.of(table, definition), Definitions.edition(definition));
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
                        definition.getTagsMap().values(),
                        line.getFirst().id()));
        if (known.line().isEmpty() || known.line().getLast().id() < version.snapshotId() || first <= known.floor()) {
            cache.put(key, history);
        }
        return history;
    }

    /** Asks the catalog unless a load has lately listed the snapshot. */
    public ListedSnapshot snapshot(TableId table, Definition definition, long snapshotId) {
        Key key = new Key(TableEra.of(table, definition), Definitions.edition(definition));
        return Objects.requireNonNullElse(cache.getIfPresent(key), NONE).line().reversed().stream()
                .takeWhile(snapshot -> snapshot.id() >= snapshotId)
                .filter(snapshot -> snapshot.id() == snapshotId)
                .findFirst()
                .orElseGet(() -> fetch(key, snapshotId));
    }

    private List<ListedSnapshot> line(
            Key key, IdLine ids, History known, long first, long last, List<Snapshot> atHand) {
        List<ListedSnapshot> line = new ArrayList<>();
        if (known.floor() <= first) {
            known.line().stream()
                    .filter(snapshot -> snapshot.id() >= first && snapshot.id() <= last)
                    .forEach(line::add);
        }
        long next = ids.next(line.isEmpty() ? first - 1 : line.getLast().id());
        while (next <= last) {
            List<Snapshot> page = page(key, next, last, atHand);
            if (page.isEmpty() || page.getFirst().getId() > last) {
                return List.of(fetch(key, last));
            }
            if (page.getFirst().getId() > next) {
                line.clear();
            }
            page.stream()
                    .filter(snapshot -> snapshot.getId() <= last)
                    .forEach(snapshot -> line.add(ListedSnapshot.of(key.table(), snapshot, key.edition())));
            next = ids.next(line.getLast().id());
            dropWhatDoesNotFit(line);
            SnapshotBlock.seal(line);
        }
        return line;
    }

    private List<Snapshot> page(Key key, long next, long last, List<Snapshot> atHand) {
        int start = Iterables.indexOf(atHand, snapshot -> snapshot.getId() == next);
        return start >= 0
                ? atHand.subList(start, atHand.size())
                : tables.snapshots(TableRef.byId(key.table()), next - 1, (int) Math.min(PAGE, last - next + 1));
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
    private List<ListedSnapshot> tagged(Key key, List<ListedSnapshot> known, Collection<Long> ids, long belowId) {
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

    private ListedSnapshot fetch(Key key, long snapshotId) {
        return ListedSnapshot.of(key.table(), tables.snapshot(TableRef.byId(key.table()), snapshotId), key.edition());
    }

    private static int weight(History history) {
        return Ints.saturatedCast(Stream.concat(history.line().stream(), history.tagged().stream())
                .mapToLong(ListedSnapshot::weightBytes)
                .sum());
    }
}
