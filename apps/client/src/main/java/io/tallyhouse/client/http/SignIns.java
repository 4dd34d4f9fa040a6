package io.tallyhouse.client.http;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets one credential's tokens, one at a time. A token that is still good is exchanged for the next, which unlike a
 * sign-in with the secret also works while the tenant's home shard is down.
 */
final class SignIns implements Supplier<Rest.Token> {
    private static final String EXCHANGE = "urn:ietf:params:oauth:grant-type:token-exchange";

    private final Function<Map<String, String>, Rest.Token> endpoint;
    private final Map<String, String> withSecret;
    private Rest.@Nullable Token last;
    private long lastAskedAtNanos;

    /** @param endpoint posts a form to the token route */
    SignIns(Function<Map<String, String>, Rest.Token> endpoint, String clientId, String clientSecret) {
        this.endpoint = endpoint;
        this.withSecret =
                Map.of("grant_type", "client_credentials", "client_id", clientId, "client_secret", clientSecret);
    }

    @Override
    public synchronized Rest.Token get() {
        long askedAtNanos = System.nanoTime();
        Rest.Token next = exchanged().orElseGet(() -> endpoint.apply(withSecret));
        last = next;
        lastAskedAtNanos = askedAtNanos;
        return next;
    }

    private Optional<Rest.Token> exchanged() {
        try {
            return Optional.ofNullable(last)
                    .filter(token ->
                            System.nanoTime() - lastAskedAtNanos < token.life().toNanos())
                    .map(token -> endpoint.apply(Map.of("grant_type", EXCHANGE, "subject_token", token.value())));
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.UNAUTHENTICATED) {
                throw refusal;
            }
            return Optional.empty();
        }
    }
}
