package io.tallyhouse.client;

import io.tallyhouse.client.http.Nodes;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.model.Failure;
import java.net.URI;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * A connection to one cluster, safe to share between threads, as is everything reached through it.
 *
 * <p>Calls block, move on to another node when one fails, and fail with a {@link
 * io.tallyhouse.model.RequestException}. Only {@link Failure#UNKNOWN} leaves it open whether a change was made.
 */
public final class Tallyhouse implements AutoCloseable {
    private final List<URI> urls;
    private final Nodes nodes;

    private Tallyhouse(List<URI> urls, Supplier<Nodes> nodes) {
        if (urls.isEmpty()) {
            throw Failure.INVALID.because("the client needs the URL of at least one node");
        }
        this.urls = urls.stream().map(Tallyhouse::base).distinct().toList();
        this.nodes = nodes.get();
    }

    /** Catalog calls go to these nodes and no others, so give them all. Nothing is sent yet. */
    public static Tallyhouse connect(List<URI> urls) {
        return connect(urls, Timeouts.DEFAULT);
    }

    public static Tallyhouse connect(List<URI> urls, Timeouts timeouts) {
        return connect(urls, timeouts, Trust.standard());
    }

    /** @param trust for the catalog and the store alike; see {@link Trust} */
    public static Tallyhouse connect(List<URI> urls, Timeouts timeouts, SSLContext trust) {
        return connect(urls, timeouts, trust, InstantSource.system());
    }

    /** @param clock dates the store's requests, which are refused if it is over 15 minutes wrong */
    public static Tallyhouse connect(List<URI> urls, Timeouts timeouts, SSLContext trust, InstantSource clock) {
        return new Tallyhouse(urls, () -> new Nodes(timeouts, trust, clock));
    }

    /** For a node, as a client of its own port; see {@link Nodes#withinNode}. */
    public static Tallyhouse withinNode(URI url, SSLContext trust, InstantSource clock) {
        return new Tallyhouse(List.of(url), () -> Nodes.withinNode(Timeouts.DEFAULT, trust, clock));
    }

    public Admin admin(String adminToken) {
        return new Admin(Rest.withToken(nodes, urls, adminToken));
    }

    public Tenant tenant(TenantCredentials credentials) {
        return new Tenant(
                credentials.name(),
                Rest.withClientCredentials(nodes, urls, credentials.clientId(), credentials.clientSecret()));
    }

    /** For a caller that gets its tokens elsewhere. The source is asked again when one runs out or is refused. */
    public Tenant tenant(String name, Supplier<Rest.Token> tokens) {
        return new Tenant(name, Rest.withTokens(nodes, urls, tokens));
    }

    /** Asks the cluster whose credential this is. */
    public Tenant signIn(String clientId, String clientSecret) {
        return signIn(Rest.withClientCredentials(nodes, urls, clientId, clientSecret));
    }

    /** The handle works until the access token expires. */
    public Tenant signIn(String token) {
        return signIn(Rest.withToken(nodes, urls, token));
    }

    /** Close pins first: this ends their renewal, but does not release them. */
    @Override
    public void close() {
        nodes.close();
    }

    private static Tenant signIn(Rest rest) {
        return new Tenant(
                rest.get(RoutePath.ROOT.to("v1", "config"))
                        .requiredAt("/overrides/prefix")
                        .asText(),
                rest);
    }

    private static URI base(URI url) {
        boolean isHttp = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
        if (!isHttp || url.getHost() == null || url.getRawPath().length() > 1) {
            throw Failure.INVALID.because(url + " is not a node's URL, such as http://127.0.0.1:8181");
        }
        return URI.create(url.getScheme() + "://" + url.getRawAuthority());
    }
}
