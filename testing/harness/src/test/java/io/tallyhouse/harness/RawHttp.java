package io.tallyhouse.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;

/** One attempt at one node, for tests that the client's resends and checks would spoil. */
public final class RawHttp {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .sslContext(TestAuthority.TRUSTED.trust())
            .version(HttpClient.Version.HTTP_1_1)
            .build();

    private RawHttp() {}

    public static HttpResponse<String> send(String method, URI url, String bearerToken, String json)
            throws IOException, InterruptedException {
        return send(
                method,
                url,
                Map.of("Authorization", List.of("Bearer " + bearerToken), "Content-Type", List.of("application/json")),
                json);
    }

    public static HttpResponse<String> send(String method, URI url, Map<String, List<String>> headers, String body)
            throws IOException, InterruptedException {
        return send(method, url, headers, body.getBytes(UTF_8));
    }

    public static HttpResponse<String> send(String method, URI url, Map<String, List<String>> headers, byte[] body)
            throws IOException, InterruptedException {
        return send(method, url, headers, body, HttpResponse.BodyHandlers.ofString());
    }

    public static <T> HttpResponse<T> send(
            String method, URI url, Map<String, List<String>> headers, byte[] body, HttpResponse.BodyHandler<T> reply)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .timeout(TestCluster.PATIENCE)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach((name, values) -> {
            if (!name.equals("Host")) {
                request.header(name, values.getFirst());
            }
        });
        return HTTP.send(request.build(), reply);
    }
}
