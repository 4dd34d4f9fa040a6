package io.tallyhouse.gateway.http;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers one route. It runs on a thread of its own, may block, and refuses by throwing a {@code Failure}. */
public interface Handler {
    Response handle(Request request);

    /** A handler whose usual requests are too frequent to be given a thread each. */
    interface WithShortcut extends Handler {
        /**
         * Runs on a network thread, for small requests, and must not block. An empty result promises that nothing was
         * changed, and the request goes on to {@link #handle}.
         */
        CompletableFuture<Optional<Response>> tryShortcut(Request request);
    }
}
