package io.tallyhouse.client.http;

import io.tallyhouse.model.RequestException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call, which any node can answer.
 *
 * @param work how long it may take when all is well, which lengthens its timeouts
 * @param brief whether it is a small write, which is mostly answered at once; a second node is then asked without allowing for its work
 * @param preferred the node to try first, if it is known and well
 * @param request builds an attempt for a node's base URL
 * @param refusal reads a reply that is not a success, and may throw to end the call
 */
public record Exchange(
        Resend resend,
        Duration work,
        boolean brief,
        @Nullable URI preferred,
        Function<URI, HttpRequest> request,
        Function<HttpResponse<byte[]>, RequestException> refusal) {
    private static final long SLOWEST_BYTES_PER_MS = 5_000;

    /** The most that a brief call sends. Sending it twice costs little. */
    public static final int BRIEF_BYTES = 64 << 10;

    /** Whether its answer should come at once. */
    boolean isQuick() {
        return brief || work.compareTo(timeToMove(BRIEF_BYTES)) <= 0;
    }

    public static Duration timeToMove(long bytes) {
        return Duration.ofMillis(bytes / SLOWEST_BYTES_PER_MS);
    }
}
