package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameRoutesTest extends GatewayTestBase {
    private final String namespaces = acme.prefix + "/namespaces";

    @Test
    void aClientThatKnowsNoPagingGetsEveryName() {
        IntStream.range(0, 2100).forEach(i -> acme.table("n" + i));

        assertThat(acme.caller.get(namespaces + "/ns/tables").ok().get("identifiers"))
                .hasSize(2101);
        assertThat(acme.caller.get(namespaces + "/ns/tables?pageToken=").ok().get("identifiers"))
                .hasSize(1000);
        assertThat(acme.caller.pages(namespaces + "/ns/tables?pageSize=5000").stream()
                        .flatMap(page -> page.findValuesAsText("name").stream()))
                .hasSize(2101)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aTableThatIsRenamedDuringSuchAListingIsInItOnce() {
        IntStream.range(0, 1000).forEach(i -> acme.table("n%03d".formatted(i)));
        AtomicBoolean renamed = new AtomicBoolean();
        gateway.use((request, delivery) -> {
            if (request.toStringUtf8().contains("n999") && !renamed.getAndSet(true)) {
                acme.rename("t", "a").ok();
            }
            return delivery.get();
        });
        List<String> names = acme.caller.get(namespaces + "/ns/tables").ok().findValuesAsText("name");

        assertThat(renamed).isTrue();
        assertThat(names).filteredOn(name -> !name.startsWith("n")).containsExactly("t");
    }

    @Test
    void propertyUpdatesSayWhatTheyDidEvenWhenResent() {
        acme.caller.post(namespaces + "/ns/properties", "{'updates':{'a':'1'}}").ok();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(acme.caller
                            .keyed("k")
                            .post(namespaces + "/ns/properties", "{'updates':{'b':'2'},'removals':['a','c']}")
                            .ok())
                    .isEqualTo(json("{'updated':['b'],'removed':['a'],'missing':['c']}"));
        }
        assertThat(acme.caller.get(namespaces + "/ns").ok())
                .isEqualTo(json("{'namespace':['ns'],'properties':{'b':'2'}}"));
    }

    @Test
    void badNamesAndPropertiesAreRefusedByName() {
        acme.caller.post(namespaces, "{'namespace':[]}").refused(400, "levels");
        acme.caller.post(namespaces, "{'namespace':'a'}").refused(400, "namespace must be an array");
        acme.caller.post(namespaces, "{'namespace':['a','b']}").refused(404, "Namespace does not exist: a");
        acme.caller.post(namespaces, "{'namespace':['a'],'properties':{'x':1}}").refused(400, "x must be a string");
        acme.caller
                .post(namespaces, "{'namespace':['a'],'properties':{'x':'" + "x".repeat(70_000) + "'}}")
                .refused(413, "properties");
        acme.caller
                .post(namespaces + "/ns/properties", "{'updates':{'a':'1'},'removals':['a']}")
                .refused(422, "both");
        acme.caller.get(namespaces + "/%FF").refused(400, "UTF-8");
        acme.caller
                .post(acme.prefix + "/tables/rename", "{'source':{'namespace':['ns'],'name':'t'}}")
                .refused(400, "destination");
        acme.rename("t", "t").refused(409, "Cannot rename ns.t to ns.t. Table already exists");
        acme.caller.delete(namespaces + "/ns/views/t").refused(404, "View does not exist: ns.t");
    }

    @Test
    void theConfigListsIcebergsRoutesAndNoExtension() {
        JsonNode config = acme.caller.get("/v1/config?warehouse=acme").ok();

        assertThat(config.at("/overrides/prefix").asText()).isEqualTo("acme");
        assertThat(config.get("idempotency-key-lifetime").asText()).isEqualTo("PT1H");
        assertThat(config.get("endpoints"))
                .map(JsonNode::asText)
                .contains("POST /v1/{prefix}/tables/rename")
                .noneMatch(endpoint -> endpoint.endsWith("/commits"));
    }
}
