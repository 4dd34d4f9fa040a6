package io.tallyhouse.http;

/** Answers one connection's requests, one at a time. It is called on the connection's event loop, and must not block. */
public interface HttpSession {
    /** A request's head has arrived, and may be malformed. The session must {@link ServerExchange#finish} it in the end. */
    void serve(ServerExchange exchange);

    /** Called once, after the connection has closed and its last exchange has finished. */
    void closed();
}
