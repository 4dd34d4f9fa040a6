package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.http.Json;
import java.net.URLEncoder;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** A fresh gateway for each test, with one tenant and one table. */
abstract class GatewayTestBase {
    final TestGateway gateway = new TestGateway(Map.of("http.max-body-bytes", "1000000"));
    final TestTenant acme = gateway.tenant("acme");
    final TestTable table = acme.table("t");

    @AfterEach
    void stop() {
        gateway.close();
    }

    static String encode(String json) {
        return URLEncoder.encode(json.replace('\'', '"'), UTF_8);
    }

    static JsonNode json(String text) {
        return Json.parse(text.replace('\'', '"').getBytes(UTF_8), "the test's JSON");
    }
}
