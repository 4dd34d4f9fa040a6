package io.tallyhouse.store;

import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.List;
import java.util.function.Consumer;

/** Reads a partner's feed from this node's cursor, and moves the cursor past what has been dealt with. */
record FeedReader(Disk disk, Peers peers, Holdings holdings, String partner) {
    /** Returns the last page. {@code catchUp} must leave this node with each entry's vote or a later one. */
    Response readThrough(Placement placement, long sequence, Consumer<List<FeedEntry>> catchUp) {
        while (true) {
            long cursor = disk.index().cursorInto(partner);
            Feed.Builder feed = Feed.newBuilder().setAfter(cursor).setThrough(sequence);
            Response page = peers.ask(
                    partner,
                    Request.newBuilder()
                            .setEpoch(placement.version())
                            .setFeed(feed)
                            .build());
            catchUp.accept(page.getEntriesList());
            if (page.getReached() > cursor) {
                holdings.commit(placement, batch -> batch.state().putCursors(partner, page.getReached()));
            }
            if (!page.getMore()) {
                return page;
            }
        }
    }
}
