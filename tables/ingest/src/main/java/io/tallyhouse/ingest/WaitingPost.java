package io.tallyhouse.ingest;

import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.runtime.Patience;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A post, and the request that waits for its answer. */
final class WaitingPost {
    final EventPost post;
    /** The sender's, or else one of ours: when a commit turns out to be known, only keys say whose events it held. */
    final RequestKey key;

    final CompletableFuture<Receipt> answer = new CompletableFuture<>();

    /** That of the newest copy, since a client that resends has left the older ones. */
    volatile Patience patience = Patience.current();

    /** A batch is worth as much as its most patient post. */
    static Patience patienceOfAny(List<WaitingPost> posts) {
        return new Patience(
                () -> posts.stream().anyMatch(post -> post.patience.mayWait().getAsBoolean()),
                () -> posts.stream().anyMatch(post -> post.patience.mayGoOn().getAsBoolean()));
    }

    WaitingPost(EventPost post) {
        this.post = post;
        key = post.key()
                .orElseGet(() -> RequestKey.newBuilder()
                        .setKey(UUID.randomUUID().toString())
                        .build());
    }
}
