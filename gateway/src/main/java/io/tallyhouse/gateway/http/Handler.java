package io.tallyhouse.gateway.http;

/** Answers one route. It runs on a virtual thread of its own, may block, and refuses by throwing a {@code Failure}. */
public interface Handler {
    Response handle(Request request);
}
