package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryRoutesTest {
    private final TestGateway gateway = new TestGateway(Map.of("limit.open-queries", "3"));
    private final TestTenant acme = gateway.tenant("acme");
    private final String queries = acme.prefix + "/queries";

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void aResendGetsTheSameQueryAndAnotherBodyIsRefused() {
        JsonNode first =
                acme.caller.keyed("k").post(queries, "{'sql':'SELECT 1'}").ok();

        assertThat(first.get("state").asText()).isEqualTo("queued");
        assertThat(acme.caller.keyed("k").post(queries, "{'sql':'SELECT 1'}").ok())
                .isEqualTo(first);
        acme.caller.keyed("k").post(queries, "{'sql':'SELECT 2'}").refused(400, "different request");
        assertThat(acme.caller.get(queries).ok().get("queries")).containsExactly(first);
    }

    @Test
    void aRequestThatWaitsForAQueryKeepsNoLongStatementYetShowsIt() {
        String sql = "SELECT 1 -- " + "x".repeat(100_000);
        String id = acme.caller
                .post(queries, "{'sql':'%s'}".formatted(sql))
                .ok()
                .get("query-id")
                .asText();

        // A request whose time is up before it has begun to wait shows nothing.
        while (gateway.mostAwaitedBytes.get() == 0) {
            JsonNode shown = acme.caller.get(queries + "/" + id + "?wait-ms=50").ok();
            assertThat(shown.get("sql").asText()).isEqualTo(sql);
        }

        assertThat(gateway.mostAwaitedBytes.get()).isLessThan(1_000);
    }

    @Test
    void badStatementsAreRefusedBeforeTheyAreQueued() {
        acme.caller.post(queries, "{}").refused(400, "sql is missing");
        acme.caller.post(queries, "{'sql':' '}").refused(400, "sql is empty");
        acme.caller.post(queries, "{'sql':'x','namspace':'a'}").refused(400, "unknown field namspace");
        acme.caller.post(queries + "?wait-ms=soon", "{'sql':'x'}").refused(400, "wait-ms");
        acme.caller.post(queries, "{'sql':'%s'}".formatted("x".repeat(300_000))).refused(413, "256 KiB");

        assertThat(acme.caller.get(queries).ok().get("queries")).isEmpty();
    }

    @Test
    void aQueryFailsAtItsOwnTimeout() {
        acme.caller.post(queries, "{'sql':'SELECT 1','timeout-ms':0}").refused(400, "above zero");
        acme.caller.post(queries, "{'sql':'SELECT 1','timeout-ms':1500}").ok();
        submit(acme);

        gateway.advance(Duration.ofMillis(1500));
        gateway.groups()
                .ledHere()
                .forEach(shard -> new QueryLedger(gateway.groups(), shard).beat(QueryCommand.Beat.newBuilder()));

        JsonNode both = acme.caller.get(queries).ok();
        assertThat(both.findValuesAsText("state")).containsExactlyInAnyOrder("failed", "queued");
        assertThat(both.findValuesAsText("message")).containsExactly("the query did not finish within 1.5 seconds");
    }

    @Test
    void theLimitCountsOnlyATenantsOwnOpenQueries() {
        String first = submit(acme);
        submit(acme);
        submit(acme);

        acme.caller.post(queries, "{'sql':'SELECT 1'}").refused(429, "'open-queries' of 3");
        assertThat(acme.caller
                        .get(acme.prefix + "/usage")
                        .ok()
                        .at("/recent-refusals/0/cause")
                        .asText())
                .contains("'open-queries' of 3");
        submit(gateway.tenant("other"));
        assertThat(acme.caller
                        .send("DELETE", queries + "/" + first, "")
                        .ok()
                        .get("state")
                        .asText())
                .isEqualTo("cancelled");
        submit(acme);
        acme.caller.get(queries + "/" + first + "/rows").refused(409, "cancelled");
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1, cancelled", "DROP TABLE t, failed"})
    void afterARebuildOnlyAReadIsKnownToBeCancelled(String sql, String state) {
        JsonNode open = acme.caller.post(queries, "{'sql':'%s'}".formatted(sql)).ok();
        gateway.groups()
                .ledHere()
                .forEach(shard -> gateway.groups().saveForRebuild(shard).run());

        JsonNode ended = acme.caller
                .delete(queries + "/" + open.get("query-id").asText())
                .ok();

        assertThat(ended.get("state").asText()).isEqualTo(state);
    }

    @Test
    void onlyItsTenantAndTheOperatorReachAQuery() {
        TestTenant other = gateway.tenant("other");
        String id = submit(acme);
        String othersId = submit(other);

        other.caller.get(other.prefix + "/queries/" + id).refused(404, "no such query");
        other.caller.get(other.prefix + "/queries/" + id + "/rows").refused(404, "no such query");
        other.caller.send("DELETE", other.prefix + "/queries/" + id, "").refused(404, "no such query");
        assertThat(listed(other.caller, other.prefix + "/queries")).containsExactly(othersId);
        assertThat(listed(gateway.operator(), "/admin/v1/queries")).containsExactly(id, othersId);

        gateway.operator()
                .send("DELETE", "/admin/v1/tenants/acme/queries/" + id, "")
                .ok();
        assertThat(listed(gateway.operator(), "/admin/v1/queries")).containsExactly(othersId);
        assertThat(listed(gateway.operator(), "/admin/v1/tenants/acme/queries")).containsExactly(id);
    }

    @Test
    void anOperatorListsAndEndsPinsOverAllShards() {
        List<String> pins = Stream.of("a", "b", "c", "d", "e")
                .map(acme::table)
                .flatMap(table -> Stream.of(table, table))
                .map(table -> acme.caller
                        .post(table.path() + "/pins", "{}")
                        .ok()
                        .get("pin-id")
                        .asText())
                .toList();
        TestTenant other = gateway.tenant("other");
        other.caller.post(other.table("a").path() + "/pins", "{}").ok();
        acme.caller.send("DELETE", acme.prefix + "/namespaces/ns/tables/e", "");
        String listing = "/admin/v1/tenants/acme/pins";
        assertThat(listed(gateway.operator(), listing, "pin-id")).containsExactlyInAnyOrderElementsOf(pins);

        gateway.operator().send("DELETE", listing + "/" + pins.getFirst(), "");

        acme.caller.get(acme.prefix + "/pins/" + pins.getFirst() + "/files").refused(410, "ended");
        assertThat(listed(gateway.operator(), listing, "pin-id")).hasSize(9).doesNotContain(pins.getFirst());
        gateway.advance(Duration.ofMinutes(11));
        assertThat(listed(gateway.operator(), listing, "pin-id")).isEmpty();
    }

    private static List<String> listed(ApiCaller caller, String path) {
        return listed(caller, path, "query-id");
    }

    private static List<String> listed(ApiCaller caller, String path, String field) {
        List<String> ids = new ArrayList<>();
        String token = "";
        do {
            JsonNode page = caller.get(path + "?pageSize=1&pageToken=" + token).ok();
            ids.addAll(page.findValuesAsText(field));
            token = page.path("next-page-token").asText();
        } while (!token.isEmpty());
        return ids;
    }

    private static String submit(TestTenant tenant) {
        return tenant.caller
                .post(tenant.prefix + "/queries", "{'sql':'SELECT 1'}")
                .ok()
                .get("query-id")
                .asText();
    }
}
