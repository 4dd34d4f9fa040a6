package io.tallyhouse.model.catalog;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ShardSplit.Stage;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which shard has each table. The tables whose UUIDs have one number are a <em>family</em>, which begins in the shard of
 * that number. A split gives the upper half of a shard's hashes to a new shard, whose own number is in no UUID.
 */
public final class ShardSplits {
    public static final ShardSplits NONE = new ShardSplits(List.of());

    /** Every table's hash is below this. */
    public static final int HASHES = 1 << 30;

    private final List<ShardSplit> all;
    private final ImmutableListMultimap<Integer, ShardSplit> byFamily;

    /** @param all oldest first */
    public ShardSplits(List<ShardSplit> all) {
        this.all = List.copyOf(all);
        this.byFamily = Multimaps.index(all, ShardSplit::getFamily);
    }

    /** Stored rows depend on it, so it never changes. */
    public static int hash(int tenant, long serial) {
        return Hashing.murmur3_32_fixed()
                        .hashLong(Long.rotateLeft(tenant, 32) ^ serial)
                        .asInt()
                & (HASHES - 1);
    }

    public static boolean covers(ShardSplit split, int hash) {
        return hash >= split.getFrom() && hash < split.getTo();
    }

    public List<ShardSplit> all() {
        return all;
    }

    /** Where to ask first. The shards themselves know best, and send on a request that has come to the wrong one. */
    public int shardOf(TableId table) {
        return shardOf(table.tenant(), table.shard(), table.serial());
    }

    public int shardOf(int tenant, int family, long serial) {
        List<ShardSplit> splits = all.isEmpty() ? all : byFamily.get(family);
        int shard = family;
        if (!splits.isEmpty()) {
            int hash = hash(tenant, serial);
            for (ShardSplit split : splits) {
                if (split.getStage() != Stage.COPYING && covers(split, hash)) {
                    shard = split.getChild();
                }
            }
        }
        return shard;
    }

    /** The split that made the shard, if one did. */
    public Optional<ShardSplit> originOf(int shard) {
        return all.stream().filter(split -> split.getChild() == shard).findAny();
    }

    public Stream<ShardSplit> from(int parent) {
        return all.stream().filter(split -> split.getParent() == parent);
    }

    public Optional<ShardSplit> copyingFromOrTo(int shard) {
        return Stream.concat(from(shard), originOf(shard).stream())
                .filter(split -> split.getStage() == Stage.COPYING)
                .findAny();
    }

    /** A shard takes part in one split at a time, so a split waits for the earlier ones of its parent. */
    public List<ShardSplit> underWay() {
        return all.stream()
                .filter(split -> split.getStage() != Stage.DONE)
                .filter(split -> Stream.concat(from(split.getParent()), originOf(split.getParent()).stream())
                        .noneMatch(other -> other.getChild() < split.getChild() && other.getStage() != Stage.DONE))
                .toList();
    }

    /** @param child above every shard so far */
    public ShardSplits dividing(int parent, int child) {
        ShardSplit whole = originOf(parent)
                .orElse(ShardSplit.newBuilder().setFamily(parent).setTo(HASHES).build());
        int to = from(parent).mapToInt(ShardSplit::getFrom).min().orElse(whole.getTo());
        if (to - whole.getFrom() < 2) {
            throw Failure.INVALID.because("shard %d cannot be divided any further".formatted(parent));
        }
        ShardSplit split = ShardSplit.newBuilder()
                .setFamily(whole.getFamily())
                .setParent(parent)
                .setChild(child)
                .setFrom((whole.getFrom() + to) >>> 1)
                .setTo(to)
                .build();
        return new ShardSplits(Stream.concat(all.stream(), Stream.of(split)).toList());
    }

    /** A split never goes back to an earlier stage. */
    public ShardSplits reaching(int child, Stage stage) {
        return new ShardSplits(all.stream()
                .map(split -> split.getChild() == child && split.getStageValue() < stage.getNumber()
                        ? split.toBuilder().setStage(stage).build()
                        : split)
                .toList());
    }

    /** The exception, for a split whose parent a rebuild has given its rows again. */
    public ShardSplits reopening(int child) {
        return new ShardSplits(all.stream()
                .map(split -> split.getChild() == child
                        ? split.toBuilder().clearStage().build()
                        : split)
                .toList());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ShardSplits splits && all.equals(splits.all);
    }

    @Override
    public int hashCode() {
        return all.hashCode();
    }
}
