package io.tallyhouse.catalog.client.shard;

import com.google.common.collect.Comparators;
import io.tallyhouse.catalog.client.shard.ShardReply.Elsewhere;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Detour;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.SplitStep;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Takes a request to the shard that has its table. A shard that sends it elsewhere has not applied it, so whatever fails on
 * the way is {@code UNAVAILABLE}. Like a large commit, a handover is finished by whoever comes upon it.
 */
final class TableFinder {
    private static final Duration FIRST_WAIT = Duration.ofMillis(3);
    private static final Duration LONGEST_WAIT = Duration.ofMillis(50);

    /** Together, about 3 s. */
    private static final int MOST_DETOURS = 70;

    /** The driver usually needs no longer. */
    private static final int TRIES_BEFORE_HELPING = 5;

    private final ShardClient client;
    private final Groups groups;
    private final ShardCount map;
    private final Set<Integer> helped = ConcurrentHashMap.newKeySet();

    TableFinder(ShardClient client, Groups groups, ShardCount map) {
        this.client = client;
        this.groups = groups;
        this.map = map;
    }

    /**
     * Blocks until a shard has served the request, or refused it.
     *
     * @param table empty if the request is for a whole shard, and so is given back when another shard has its tables
     */
    ShardReply follow(Optional<Target> table, ShardReply first, IntFunction<ShardReply> sendTo) {
        Share referrer = Share.getDefaultInstance();
        ShardReply reply = first;
        for (int detours = 1; reply instanceof Elsewhere(int shard, TableReply told); detours++) {
            if (detours > MOST_DETOURS) {
                throw Failure.UNAVAILABLE.because("the table is moving to another shard");
            }
            int next = shard;
            Share share = told.getShare();
            if (told.getDetour() == Detour.DOUBTED) {
                unapplied(() -> checkAgainstMap(shard, share));
            } else if (table.isEmpty()) {
                break;
            } else if (told.getDetour() == Detour.NOT_YET && Shares.hasGiven(referrer, shard)) {
                helpToServe(referrer, shard, detours);

            } else {
                next = Shares.next(share, Shares.hash(table.get()));
                referrer = share;
            }
            reply = sendTo.apply(next);
        }
        return reply;
    }

    /**
     * Asks every shard that has tables of a family. Each names those to which it has given any, so whatever splits go on,
     * every table is in exactly one reply.
     */
    List<TableReply> askFamily(int family, IntFunction<TableReply> ask) {
        List<TableReply> replies = new ArrayList<>(List.of(ask.apply(family)));
        if (replies.getFirst().getShare().hasOrigin()) {
            // No UUID has the number of a shard that a split has made.
            return List.of();
        }
        for (int asked = 0; asked < replies.size(); asked++) {
            Share parent = replies.get(asked).getShare();
            for (ShardSplit gift : parent.getGiftsList()) {
                replies.add(askChild(parent, gift.getChild(), ask));
            }
        }
        return replies;
    }

    private TableReply askChild(Share parent, int child, IntFunction<TableReply> ask) {
        for (int tries = 1; tries <= MOST_DETOURS; tries++) {
            TableReply reply = ask.apply(child);
            if (Shares.serves(reply.getShare())) {
                return reply;
            }
            helpToServe(parent, child, tries);
        }
        throw Failure.UNAVAILABLE.because("tables are moving to shard " + child);
    }

    /** One request of this node helps at a time, and the others wait for it. */
    private void helpToServe(Share parent, int child, int tries) {
        if (tries > TRIES_BEFORE_HELPING && helped.add(child)) {
            try {
                unapplied(() -> {
                    if (Shares.keepsCopyFor(parent, child)) {
                        new SplitDriver(client).advance(parent.getDeparture().getSplit());
                    } else {
                        SplitStep.Follow.Builder follow = SplitStep.Follow.newBuilder();
                        latestSplits().originOf(child).ifPresent(follow::setOrigin);
                        client.take(child, SplitStep.newBuilder().setFollow(follow));
                    }
                });
            } finally {
                helped.remove(child);
            }
        }
        pause(tries);
    }

    /**
     * Tells a rebuilt shard of the gifts that it has forgotten. The map's stages prove nothing, since the other shard may have
     * been rebuilt too. So a parent gives rows up only to a child that serves, and a child goes without its rows only
     * once {@link #helpToServe} has seen that the parent has none.
     */
    private void checkAgainstMap(int shard, Share share) {
        long floor = share.getDoubtedFloor();
        ShardSplits splits = latestSplits();
        SplitStep.Follow.Builder follow = SplitStep.Follow.newBuilder().setFloor(floor);
        splits.originOf(shard)
                .ifPresent(origin -> follow.setOrigin(origin.toBuilder().clearStage()));
        for (ShardSplit split : splits.from(shard).toList()) {
            if (Shares.hasGiven(share, split.getChild())) {
                if (split.getStage() == ShardSplit.Stage.DONE && Shares.keepsCopyFor(share, split.getChild())) {
                    map.reopen(split);
                }
            } else if (split.getChild() <= map.known() && servesDespite(split, floor)) {
                follow.addGifts(split);
            } else if (split.getStage() != ShardSplit.Stage.COPYING) {
                map.reopen(split);
            }
        }
        client.take(shard, SplitStep.newBuilder().setFollow(follow));
    }

    /** After this step, no handover from before the rebuild can make the child serve. */
    private boolean servesDespite(ShardSplit split, long floor) {
        SplitStep.Adopt.Builder fence =
                SplitStep.Adopt.newBuilder().setSplit(split).setAttempt(floor);
        return Shares.serves(
                client.take(split.getChild(), SplitStep.newBuilder().setAdopt(fence)));
    }

    private ShardSplits latestSplits() {
        Futures.await(map.latest());
        return map.splits();
    }

    private void pause(int tries) {
        groups.pause(Comparators.min(FIRST_WAIT.multipliedBy(tries), LONGEST_WAIT));
    }

    private static void unapplied(Runnable help) {
        try {
            help.run();
        } catch (RequestException failed) {
            throw Failure.UNAVAILABLE.because("the table's shard cannot be reached: " + failed.getMessage(), failed);
        }
    }
}
