package io.tallyhouse.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventUrlsTest {
    @ParameterizedTest
    @CsvSource({"point, comma", "comma, point"})
    void aNodeThatIgnoresThousandsIsToldTheDecimalMark(String thousands, String decimalMark) throws IOException {
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpHandler noting = exchange -> {
            queries.add(exchange.getRequestURI().getQuery());
            ScriptedNode.answer(200, "{\"snapshot-id\": 7, \"rows\": 1}").handle(exchange);
        };
        try (ScriptedNode node = new ScriptedNode(noting);
                Tallyhouse house = Tallyhouse.connect(List.of(node.url()))) {
            house.tenant(new TenantCredentials("acme", "id", "secret"))
                    .events(TableIdentifier.of("app", "orders"))
                    .with("thousands", thousands)
                    .post("price\n1\n");
        }

        assertThat(queries)
                .singleElement()
                .asString()
                .contains("thousands=" + thousands, "decimal-mark=" + decimalMark);
    }
}
