package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.TableCommandOrBuilder;
import io.tallyhouse.catalog.protocol.tables.TableQueryOrBuilder;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.Optional;

/** Reads a shard's {@link Share}. */
public final class Shares {
    private Shares() {}

    public static int hash(Target table) {
        return ShardSplits.hash(table.getTenant(), table.getSerial());
    }

    /** Otherwise the request is for the shard that its target names, with whichever tables that has. */
    public static boolean isForOneTable(TableCommandOrBuilder command) {
        return isForOneTable(command.getTarget(), command.hasChangeTenant());
    }

    public static boolean isForOneTable(TableQueryOrBuilder query) {
        return isForOneTable(query.getTarget(), query.hasTables() || query.hasPinsOfTenant());
    }

    /** The number in the UUIDs of the tables of this shard. */
    public static int family(Share share, int shard) {
        if (share.hasOrigin()) {
            return share.getOrigin().getFamily();
        }
        return share.getGiftsCount() == 0 ? shard : share.getGifts(0).getFamily();
    }

    public static boolean owns(Share share, int hash) {
        return !share.hasArrival()
                && (!share.hasOrigin() || ShardSplits.covers(share.getOrigin(), hash))
                && giftOf(share, hash).isEmpty();
    }

    /** The shard that knows more of a table which this one does not own. */
    public static int next(Share share, int hash) {
        return giftOf(share, hash)
                .map(ShardSplit::getChild)
                .orElse(share.getOrigin().getParent());
    }

    public static boolean serves(Share child) {
        return child.hasOrigin() && !child.hasArrival();
    }

    public static boolean hasGiven(Share parent, int child) {
        return parent.getGiftsList().stream().anyMatch(gift -> gift.getChild() == child);
    }

    public static boolean keepsCopyFor(Share parent, int child) {
        return parent.getDeparture().getSplit().getChild() == child;
    }

    /** Whether the shard has rows to delete. Those of its last gift stay until that split is done. */
    public static boolean canDiscard(Share share) {
        return share.hasDiscardFrom() && !share.hasDeparture();
    }

    private static Optional<ShardSplit> giftOf(Share share, int hash) {
        for (ShardSplit gift : share.getGiftsList()) {
            if (ShardSplits.covers(gift, hash)) {
                return Optional.of(gift);
            }
        }
        return Optional.empty();
    }

    private static boolean isForOneTable(Target target, boolean usuallyForMany) {
        return target.getTenant() != 0 && (!usuallyForMany || target.getWhereTableIs());
    }
}
