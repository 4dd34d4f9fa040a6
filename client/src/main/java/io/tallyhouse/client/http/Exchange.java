package io.tallyhouse.client.http;

import io.tallyhouse.model.RequestException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call, which any node can answer.
 *
 * @param transferBytes roughly how much it sends or fetches, which lengthens its timeouts
 * @param preferred the node to try first, if it is known and well
 * @param request builds an attempt for a node's base URL
 * @param refusal reads a reply that is not a success
 */
public record Exchange(
        Resend resend,
        long transferBytes,
        @Nullable URI preferred,
        Function<URI, HttpRequest> request,
        Function<HttpResponse<byte[]>, RequestException> refusal) {}
