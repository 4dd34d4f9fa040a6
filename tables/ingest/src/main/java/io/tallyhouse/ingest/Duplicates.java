package io.tallyhouse.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.upgrade.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out of one batch the events whose ids have landed, or are already in it. Another node may land one of the rest first.
 * The shard then refuses the commit, and the batch is made again.
 */
final class Duplicates {
    /** A batch takes no more posts once it has this many ids, so that it mostly lands in one command. */
    private static final int FULL_IDS = 1500;

    private static final int MAX_POST_IDS = 1_000_000;
    private static final int BYTES_PER_ID = 160;

    private final Catalog catalog;
    private final TableId table;
    private final Encoders.Allowance memory;
    private final Optional<Deduplication> rule;
    private final int position;
    private final Set<ByteString> landing = new LinkedHashSet<>();
    private final Multiset<WaitingPost> dropped = HashMultiset.create();
    private OptionalLong droppedAsOf = OptionalLong.empty();

    Duplicates(Catalog catalog, TableId table, TableLayout layout, Encoders.Allowance memory) {
        this.catalog = catalog;
        this.table = table;
        this.memory = memory;
        this.rule = Deduplication.of(layout.definition().getPropertiesMap(), layout.schema());
        // Release 0.5.0 takes the property, and ignores it.
        rule.ifPresent(_ -> catalog.require(Change.EVENT_IDS));
        this.position =
                rule.map(each -> layout.schema().columns().indexOf(each.key())).orElse(-1);
    }

    /** Refuses a post whose ids would take too much of the heap. */
    void requireRoomFor(WaitingPost post, long events) {
        if (appliesTo(post) && events > MAX_POST_IDS) {
            throw Failure.TOO_LARGE.because(
                    "a table with %s takes at most %d events in a post".formatted(Deduplication.KEY, MAX_POST_IDS));
        }
    }

    boolean isFullWith(long events) {
        return rule.isPresent() && events >= FULL_IDS;
    }

    /** Takes them out of these posts' lists of rows. An event with no id is never one. */
    void removeFrom(Map<WaitingPost, Map<Partition, List<StructLike>>> allLots) {
        if (rule.isEmpty()) {
            return;
        }
        Map<WaitingPost, Map<Partition, List<StructLike>>> lots = Maps.filterKeys(allLots, this::appliesTo);
        List<ByteString> digests = new ArrayList<>();
        lots.values()
                .forEach(lot -> lot.values()
                        .forEach(rows -> rows.forEach(row -> {
                            Object id = row.get(position, Object.class);
                            if (isId(id)) {
                                digests.add(rule.get().digest(id));
                            }
                        })));
        memory.use((long) BYTES_PER_ID * digests.size());
        Commits.KnownIds known = catalog.commits().knownEventIds(table, inKeyOrder(digests));
        droppedAsOf = droppedAsOf.isPresent() ? droppedAsOf : known.asOf();
        Iterator<ByteString> next = digests.iterator();
        lots.forEach((post, lot) -> lot.replaceAll((_, rows) -> {
            List<StructLike> kept = new ArrayList<>(rows.size());
            for (StructLike row : rows) {
                if (!isId(row.get(position, Object.class)) || lands(next.next(), known.digests())) {
                    kept.add(row);
                }
            }
            dropped.add(post, rows.size() - kept.size());
            return kept;
        }));
    }

    LongFunction<Receipt> counted(WaitingPost post, LongFunction<Receipt> receipt) {
        int count = dropped.count(post);
        return appliesTo(post) ? snapshotId -> receipt.apply(snapshotId).withDuplicates(count) : receipt;
    }

    void addIdsTo(Commit.Builder commit) {
        droppedAsOf.ifPresent(commit::setDuplicatesAsOf);
        if (!landing.isEmpty()) {
            commit.addAllEventIds(inKeyOrder(landing))
                    .setEventIdsWindowMs(rule.orElseThrow().window().toMillis());
        }
    }

    boolean appliesTo(WaitingPost post) {
        return rule.isPresent() && post.post.options().dedupes();
    }

    /** Many senders write empty text for an id that they lack, and all but one of those events would be lost. */
    private static boolean isId(@Nullable Object value) {
        return value != null && !(value instanceof ByteBuffer text && !text.hasRemaining());
    }

    private boolean lands(ByteString digest, Set<ByteString> known) {
        return !known.contains(digest) && landing.add(digest);
    }

    /** The shard then finds and inserts each row near the last. */
    private static List<ByteString> inKeyOrder(Collection<ByteString> digests) {
        return digests.stream()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList();
    }
}
