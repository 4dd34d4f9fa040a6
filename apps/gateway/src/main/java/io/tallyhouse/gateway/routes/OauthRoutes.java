package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.auth.Providers;
import io.tallyhouse.gateway.auth.SignedIn;
import io.tallyhouse.gateway.auth.Tokens;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.http.UrlEncoding;
import io.tallyhouse.model.RequestException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** OAuth2's token endpoint: client credentials, and the token exchange by which Iceberg's Java client refreshes. */
public record OauthRoutes(TenantPermits permits, Tokens tokens, Providers providers, Admission admission)
        implements RouteSet {
    private static final String BASIC = "Basic ";
    private static final String EXCHANGE = "urn:ietf:params:oauth:grant-type:token-exchange";

    private record Caller(Client client, Instant until) {}

    @Override
    public void addTo(Routes routes) {
        routes.anyone(POST, "/v1/oauth/tokens", this::issue);
    }

    private Response issue(Request request) {
        Map<String, String> form = UrlEncoding.decodePairs(new String(request.body(), ISO_8859_1));
        String grant = form.getOrDefault("grant_type", "");
        if (!grant.equals("client_credentials") && !grant.equals(EXCHANGE)) {
            return error(400, "unsupported_grant_type", "send a form with grant_type=client_credentials");
        }
        return authenticate(request, form, grant.equals(EXCHANGE))
                .map(this::newToken)
                .orElseGet(() -> error(401, "invalid_client", "the client id, secret or token is not valid"));
    }

    private Response newToken(Caller caller) {
        Client client = caller.client();
        try {
            admission.signIn(client.tenant().id());
        } catch (RequestException overLimit) {
            return Response.error(overLimit).toTenant(client.tenant().id());
        }
        return Response.json(Json.object()
                        .put("access_token", tokens.issue(client, caller.until()))
                        .put("token_type", "bearer")
                        .put("issued_token_type", "urn:ietf:params:oauth:token-type:access_token")
                        .put(
                                "expires_in",
                                Math.max(1, tokens.lifetime(caller.until()).toSeconds())))
                .header("Cache-Control", "no-store");
    }

    /** A client whose token has already expired sends its secret with the exchange, in a Basic header. */
    private Optional<Caller> authenticate(Request request, Map<String, String> form, boolean exchange) {
        if (form.containsKey("client_secret")) {
            return signIn(form.getOrDefault("client_id", ""), form.get("client_secret"));
        }
        String authorization = request.header("Authorization").orElse("");
        if (authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            byte[] decoded = Request.validated(
                    "Basic header", () -> Base64.getDecoder().decode(authorization.substring(BASIC.length())));
            List<String> parts = Splitter.on(':').limit(2).splitToList(new String(decoded, UTF_8));
            return signIn(parts.getFirst(), parts.getLast());
        }
        return exchange
                ? tokens.verify(form.getOrDefault("subject_token", ""))
                        .map(SignedIn::client)
                        .filter(permits::maySignInAgain)
                        .map(client -> new Caller(client, tokens.until(form.getOrDefault("subject_token", ""))))
                : Optional.empty();
    }

    /** A provider's token stands where a secret would, so every port and client that can send a secret can send one. */
    private Optional<Caller> signIn(String clientId, String secret) {
        if (!Providers.isToken(secret)) {
            return permits.signIn(clientId, secret).map(client -> new Caller(client, Instant.MAX));
        }
        AtomicReference<Instant> until = new AtomicReference<>(Instant.MIN);
        return permits.signInPerson(
                        clientId,
                        trust -> providers.verify(trust, secret).map(verified -> {
                            until.set(verified.until());
                            return verified.person();
                        }))
                .map(client -> new Caller(client, Objects.requireNonNull(until.get())));
    }

    private static Response error(int status, String code, String description) {
        return Response.json(Json.object().put("error", code).put("error_description", description))
                .status(status);
    }
}
