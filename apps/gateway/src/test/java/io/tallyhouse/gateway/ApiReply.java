package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.http.Json;
import java.net.http.HttpResponse;
import java.util.Optional;

/** What a {@link ApiCaller} got back. */
public record ApiReply(HttpResponse<String> response) {
    public int status() {
        return response.statusCode();
    }

    public JsonNode json() {
        return Json.parse(response.body().getBytes(UTF_8), "the reply");
    }

    public Optional<String> header(String name) {
        return response.headers().firstValue(name);
    }

    public JsonNode ok() {
        assertThat(status()).as(response.body()).isBetween(200, 204);
        return json();
    }

    public long snapshotId() {
        return ok().required("snapshot-id").asLong();
    }

    public void refused(int status, String cause) {
        assertThat(status()).as(response.body()).isEqualTo(status);
        assertThat(json().at("/error/code").asInt()).isEqualTo(status);
        assertThat(json().at("/error/message").asText()).contains(cause);
    }
}
