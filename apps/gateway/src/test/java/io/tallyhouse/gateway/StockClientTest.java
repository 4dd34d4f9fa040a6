package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Test;

/** Iceberg's own Java client, given only a URL, a client id and a secret. */
class StockClientTest {
    @Test
    void managesNamespacesAndNames() throws IOException {
        try (TestGateway gateway = new TestGateway(Map.of())) {
            TestTenant acme = gateway.tenant("acme");
            List<String> names = List.of("a b", "a+b", "a/b", "é%41", "z");
            names.forEach(acme::table);
            Namespace top = Namespace.of("ns");
            Namespace nested = Namespace.of("ns", "in. side");
            try (RESTCatalog catalog = connect(gateway, acme)) {
                catalog.createNamespace(nested, new HashMap<>(Map.of("a", "1", "b", "2")));
                catalog.removeProperties(nested, new HashSet<>(Set.of("a", "c")));
                catalog.renameTable(TableIdentifier.of(top, "z"), TableIdentifier.of(nested, "y"));

                assertThat(catalog.listNamespaces()).containsExactly(top);
                assertThat(catalog.listNamespaces(top)).containsExactly(nested);
                assertThat(catalog.loadNamespaceMetadata(nested))
                        .isEqualTo(Map.of("b", "2", "location", "s3://tallyhouse/anywhere"));
                assertThat(catalog.listTables(top)).map(TableIdentifier::name).isEqualTo(names.subList(0, 4));
                assertThat(catalog.listTables(top))
                        .allMatch(catalog::tableExists)
                        .noneMatch(catalog::viewExists);
                assertThatThrownBy(() -> catalog.createNamespace(nested)).isInstanceOf(AlreadyExistsException.class);
                assertThatThrownBy(() -> catalog.dropNamespace(nested)).isInstanceOf(NamespaceNotEmptyException.class);
                assertThat(catalog.dropTable(TableIdentifier.of(nested, "y"))).isTrue();
                assertThat(catalog.dropTable(TableIdentifier.of(nested, "y"))).isFalse();
                assertThat(catalog.dropNamespace(nested)).isTrue();
                assertThat(catalog.namespaceExists(nested)).isFalse();
                assertThatThrownBy(() -> catalog.listTables(nested)).isInstanceOf(NoSuchNamespaceException.class);
            }
        }
    }

    @Test
    void outlivesItsFirstToken() throws IOException {
        try (TestGateway gateway = new TestGateway(Map.of("token.seconds", "4"))) {
            TestTenant acme = gateway.tenant("acme");
            try (RESTCatalog catalog = connect(gateway, acme)) {
                ApiCaller younger = acme.caller.bearing(
                        acme.signIn().ok().get("access_token").asText());
                await().atMost(Duration.ofSeconds(30))
                        .until(() -> younger.get("/v1/config").status() == 401);

                await().ignoreExceptions().until(() -> catalog.listNamespaces().equals(List.of(Namespace.of("ns"))));
            }
        }
    }

    private static RESTCatalog connect(TestGateway gateway, TestTenant tenant) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize(
                "tallyhouse",
                Map.of(
                        "uri",
                        gateway.url().toString(),
                        "warehouse",
                        tenant.tenant.name(),
                        "credential",
                        tenant.clientId + ":" + tenant.secret,
                        "rest-page-size",
                        "2",
                        "io-impl",
                        "org.apache.iceberg.inmemory.InMemoryFileIO"));
        return catalog;
    }
}
