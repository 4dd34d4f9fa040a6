package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.routes.OpenApi;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends requests with fixed headers, and checks every reply against the OpenAPI file. */
public record ApiCaller(HttpClient http, URI url, Map<String, String> headers) {
    public ApiCaller with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new ApiCaller(http, url, more);
    }

    public ApiCaller bearing(String token) {
        return with("Authorization", "Bearer " + token);
    }

    public ApiCaller keyed(String key) {
        return with("Idempotency-Key", key);
    }

    public ApiReply get(String path) {
        return send("GET", path, "");
    }

    public ApiReply post(String path, String body) {
        return send("POST", path, body);
    }

    public ApiReply delete(String path) {
        return send("DELETE", path, "");
    }

    /** @param body its single quotes are sent as double ones */
    public ApiReply send(String method, String path, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        headers.forEach(request::header);
        ApiReply reply = new ApiReply(http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join());
        OpenApi.check(method, request.build().uri().getRawPath(), reply);
        return reply;
    }

    /** Every page of a listing. */
    public List<JsonNode> pages(String pathWithQuery) {
        List<JsonNode> pages = new ArrayList<>(List.of(get(pathWithQuery).ok()));
        while (pages.getLast().has("next-page-token")) {
            pages.add(get(pathWithQuery + "&pageToken="
                            + pages.getLast().get("next-page-token").asText())
                    .ok());
        }
        return pages;
    }
}
