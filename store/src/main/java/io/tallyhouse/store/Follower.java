package io.tallyhouse.store;

import io.tallyhouse.store.format.Response;

/** Repairs what this node missed of one partner's votes, at a cost that follows what was written since it looked. */
final class Follower {
    private final FeedReader feed;
    private final Repairer repairer;
    private final Acknowledgements acknowledgements;
    private Response previous = Response.getDefaultInstance();

    Follower(FeedReader feed, Repairer repairer, Acknowledgements acknowledgements) {
        this.feed = feed;
        this.repairer = repairer;
        this.acknowledgements = acknowledgements;
    }

    void follow() {
        // Staying a round behind leaves time for votes that are on their way here anyway.
        Response latest = feed.readThrough(feed.holdings().aligned(), previous.getHead(), repairer::repair);
        // Only now can none of the partner's tombstones lie ahead, to be copied back after this node has purged its
        // own.
        if (feed.disk().index().cursorInto(feed.partner()) >= previous.getHead()) {
            acknowledgements.record(feed.partner(), previous.getCursor(), previous.getHead());
        }
        previous = latest;
    }
}
