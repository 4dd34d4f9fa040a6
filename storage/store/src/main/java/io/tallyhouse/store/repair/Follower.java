package io.tallyhouse.store.repair;

import io.tallyhouse.store.format.Response;
import java.util.List;

/** Repairs what this node missed of one partner's votes, at a cost that follows what was written since it looked. */
public final class Follower {
    private final FeedReader feed;
    private final Repairer repairer;
    private final Acknowledgements acknowledgements;
    private Response previous = Response.getDefaultInstance();

    public Follower(FeedReader feed, Repairer repairer, Acknowledgements acknowledgements) {
        this.feed = feed;
        this.repairer = repairer;
        this.acknowledgements = acknowledgements;
    }

    public void follow() {
        // Staying a round behind leaves time for votes that are on their way here anyway.
        Response latest = feed.skimThrough(feed.holdings().aligned(), previous.getHead(), repairer::repair);
        // Only now can none of the partner's tombstones lie ahead, to be copied back after this node has purged its
        // own.
        if (feed.disk().index().cursorInto(feed.partner()) >= previous.getHead()) {
            acknowledgements.record(feed.partner(), previous.getCursor(), previous.getHead());
            if (previous.getHead() > 0) {
                stopAwaiting(feed.partner());
            }
        }
        previous = latest;
    }

    private void stopAwaiting(String partner) {
        if (feed.disk().index().state().getAwaitedList().contains(partner)) {
            feed.disk().writer().commit(batch -> {
                List<String> others = batch.state().getAwaitedList().stream()
                        .filter(node -> !node.equals(partner))
                        .toList();
                batch.state().clearAwaited().addAllAwaited(others);
            });
        }
    }
}
