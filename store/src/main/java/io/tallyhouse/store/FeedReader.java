package io.tallyhouse.store;

import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.List;
import java.util.function.Consumer;

/** Reads a partner's feed from this node's cursor, and moves the cursor past what has been dealt with. */
final class FeedReader {
    private final Disk disk;
    private final Peers peers;
    private final String partner;

    FeedReader(Disk disk, Peers peers, String partner) {
        this.disk = disk;
        this.peers = peers;
        this.partner = partner;
    }

    /** Returns the last page. {@code catchUp} must leave this node with each entry's vote or a later one. */
    Response readThrough(long sequence, Consumer<List<FeedEntry>> catchUp) {
        while (true) {
            long cursor = disk.index().cursorInto(partner);
            Feed.Builder feed = Feed.newBuilder().setAfter(cursor).setThrough(sequence);
            Response page =
                    peers.ask(partner, Request.newBuilder().setFeed(feed).build());
            catchUp.accept(page.getEntriesList());
            if (page.getReached() > cursor) {
                disk.writer().commit(batch -> batch.state().putCursors(partner, page.getReached()));
            }
            if (!page.getMore()) {
                return page;
            }
        }
    }

    /** The keys on which the partner has a later vote than this node. */
    List<String> missed(List<FeedEntry> entries) {
        return entries.stream()
                .filter(entry -> disk.index().row(entry.getKey()).getVote().getBallot() < entry.getBallot())
                .map(FeedEntry::getKey)
                .toList();
    }
}
