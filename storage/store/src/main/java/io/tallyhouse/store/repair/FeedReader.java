package io.tallyhouse.store.repair;

import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Fingerprints;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a partner's feed from this node's cursor, and moves the cursor past what has been dealt with. */
public record FeedReader(StoreDisk disk, Peers peers, Holdings holdings, String partner) {
    /** Saving waits for a turn of the writer, and a busy one casts more votes in a turn than a page has. */
    private static final int PAGES_PER_SAVE = 16;

    private static final int FULL_PASSES = 3;
    /** Keys share promises, so in a burst a holder refuses about one vote in ten thousand. */
    private static final int MOST_ASKED_SINGLY = 16;

    /**
     * Covers every row that the partner has now, though one that is voted on meanwhile moves to the feed's end. New rows
     * could keep that end out of reach, so the last of them are left to repair.
     */
    void readPresentRows(Placement placement, Consumer<List<FeedEntry>> catchUp) {
        long present = readThrough(placement, 0, catchUp).getHead();
        long through = present;
        for (int pass = 1; ; pass++) {
            long head = readThrough(placement, through, catchUp).getHead();
            if (head == through || pass == FULL_PASSES) {
                break;
            }
            through = head;
        }
        for (boolean more = true; more; ) {
            Response page = ask(
                    placement,
                    Feed.newBuilder()
                            .setAfter(through)
                            .setThrough(Long.MAX_VALUE)
                            .setMovedFrom(present));
            catchUp.accept(page.getEntriesList());
            through = page.getReached();
            more = page.getMore();
        }
    }

    /** Returns the last page. {@code catchUp} must leave this node with each entry's vote or a later one. */
    Response readThrough(Placement placement, long sequence, Consumer<List<FeedEntry>> catchUp) {
        return readThrough(placement, sequence, catchUp, false);
    }

    /** The same for a node that has most likely missed nothing. It asks for entries only if fingerprints leave a doubt. */
    Response skimThrough(Placement placement, long sequence, Consumer<List<FeedEntry>> catchUp) {
        return readThrough(placement, sequence, catchUp, peers.gate().has(Change.FEED_FINGERPRINTS));
    }

    private Response readThrough(
            Placement placement, long sequence, Consumer<List<FeedEntry>> catchUp, boolean skimming) {
        // A new generation starts the cursors afresh.
        long generation = disk.index().state().getGeneration();
        long cursor = disk.index().cursorInto(partner);
        for (int pages = 1; ; pages++) {
            Feed.Builder part = Feed.newBuilder().setAfter(cursor).setThrough(sequence);
            Response page = ask(placement, part.setFingerprintsWillDo(skimming && pages == 1));
            if (!catchUpWith(placement, page.getFingerprints(), catchUp)) {
                page = ask(placement, part.clearFingerprintsWillDo());
            }
            catchUp.accept(page.getEntriesList());
            long reached = Math.max(cursor, page.getReached());
            cursor = reached;
            if ((!page.getMore() || pages % PAGES_PER_SAVE == 0)
                    && reached > disk.index().cursorInto(partner)) {
                holdings.commit(placement, batch -> {
                    if (batch.state().getGeneration() == generation) {
                        batch.state()
                                .putCursors(
                                        partner, Math.max(reached, batch.state().getCursorsOrDefault(partner, 0)));
                    }
                });
            }
            if (!page.getMore()) {
                return page;
            }
        }
    }

    /** False if that part of the feed must be read whole. */
    private boolean catchUpWith(Placement placement, Fingerprints votes, Consumer<List<FeedEntry>> catchUp) {
        long[] unknown = IntStream.range(0, votes.getHashesCount())
                .filter(vote -> !disk.index().recentVotes().has(votes.getHashes(vote)))
                .mapToLong(votes::getSequences)
                .toArray();
        if (unknown.length > MOST_ASKED_SINGLY) {
            return false;
        }
        List<FeedEntry> entries = new ArrayList<>();
        for (long sequence : unknown) {
            entries.addAll(
                    ask(placement, Feed.newBuilder().setAfter(sequence - 1).setThrough(sequence))
                            .getEntriesList());
        }
        catchUp.accept(entries);
        // One that is gone has most likely been replaced, but the partner may also have lost it since.
        return entries.size() == unknown.length;
    }

    private Response ask(Placement placement, Feed.Builder feed) {
        return peers.ask(
                partner,
                Request.newBuilder().setEpoch(placement.version()).setFeed(feed).build());
    }
}
