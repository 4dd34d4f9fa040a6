package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.RawHttp;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;

/** All that a caller can see of a reply. */
record Answer(int status, String body, HttpHeaders headers) {
    static Answer to(String method, URI url, Map<String, List<String>> headers, String body) {
        return to(method, url, headers, body.getBytes(UTF_8));
    }

    static Answer to(String method, URI url, Map<String, List<String>> headers, byte[] body) {
        try {
            HttpResponse<String> reply = RawHttp.send(method, url, headers, body);
            return new Answer(reply.statusCode(), reply.body(), reply.headers());
        } catch (IOException | InterruptedException problem) {
            throw new AssertionError(method + " " + url, problem);
        }
    }

    JsonNode json() {
        assertThat(status).as(body).isBetween(200, 299);
        return RestJson.read(body.getBytes(UTF_8));
    }

    /** For comparing two replies, each of which may quote the value that it was sent. */
    String masking(String value) {
        return status + " " + headers.map().keySet() + " " + body.replace(value, "...");
    }
}
