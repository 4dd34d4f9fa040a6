package io.tallyhouse.gateway.http;

import io.tallyhouse.model.Steps;
import java.util.concurrent.CompletableFuture;

/** Answers one route. It runs on a thread of its own, may block, and refuses by throwing a {@code Failure}. */
public interface Handler {
    Response handle(Request request);

    /** An operator's handler that most often only moves bytes, and itself tells the audit log of what matters. */
    interface SelfAuditing extends Handler {}

    /** A handler whose usual requests are too frequent to be given a thread each. */
    interface NonBlocking extends Handler {
        /** Runs on a network thread, for small requests, so whatever may block is one of the steps. */
        CompletableFuture<Response> start(Request request, Steps steps);

        @Override
        default Response handle(Request request) {
            return Steps.await(steps -> start(request, steps));
        }
    }
}
