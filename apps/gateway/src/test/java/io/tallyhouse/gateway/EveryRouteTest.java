package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.admin.AuditRoutes;
import io.tallyhouse.gateway.admin.BackupRoutes;
import io.tallyhouse.gateway.admin.DigestRoutes;
import io.tallyhouse.gateway.admin.MembershipRoutes;
import io.tallyhouse.gateway.admin.RebuildRoutes;
import io.tallyhouse.gateway.admin.UpgradeRoutes;
import io.tallyhouse.gateway.http.Route;
import io.tallyhouse.gateway.http.Route.Audience;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.gateway.routes.OpenApi;
import io.tallyhouse.gateway.routes.UndropRoutes;
import io.tallyhouse.gateway.writes.EventRoutes;
import io.tallyhouse.gateway.writes.FileRoutes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.export.ReplicaDigests;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Walks the routing table, so that a new route is checked without anyone having to remember. */
class EveryRouteTest {
    private final TestGateway gateway = new TestGateway(
            Map.of(),
            (backend, store) -> List.of(
                    new EventRoutes(backend, new NoEvents(backend), Duration.ofHours(1)),
                    new FileRoutes(backend, new NoEvents(backend), (_, response) -> response),
                    new AuditRoutes((_, _) -> Map.of(), _ -> {}, List::of),
                    new RebuildRoutes(new FixedMembership()),
                    new UpgradeRoutes(new FixedMembership()),
                    new DigestRoutes((_, _) -> new ReplicaDigests.Range(1, Map.of(), Map.of(), Optional.empty())),
                    new BackupRoutes(step -> step),
                    new UndropRoutes(backend, store),
                    new MembershipRoutes(new FixedMembership(), (_, _) -> OneNodeCluster.NODE),
                    new IcebergRoutes(
                            backend,
                            new IcebergService(
                                    backend.catalog(),
                                    store,
                                    new Scheduler(),
                                    OtherRenderers.NONE,
                                    Settings.DEFAULTS,
                                    System::nanoTime))));
    private final TestTenant victim = gateway.tenant("victim");
    private final TestTenant intruder = gateway.tenant("intruder");
    private final TestTable table = victim.table("t");
    private String pin;

    @BeforeEach
    void fill() {
        table.append("a");
        table.append("b");
        pin = victim.caller
                .post(table.path() + "/pins", "{'lease-seconds':600}")
                .ok()
                .get("pin-id")
                .asText();
    }

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void theReferenceListsExactlyTheRoutesThatAreServedAndWhoMayCallThem() {
        Map<String, Audience> documented = new HashMap<>();
        OpenApi.operations().forEach((name, operation) -> documented.put(name, audience(operation.path("security"))));

        assertThat(documented)
                .containsExactlyInAnyOrderEntriesOf(
                        gateway.routes().stream().collect(Collectors.toMap(Route::toString, Route::audience)));
    }

    @Test
    void theReferenceStatesTheRoleThatEachRouteNeeds() {
        routes(Audience.TENANT)
                .forEach(route -> assertThat(OpenApi.operations()
                                .get(route.toString())
                                .path("x-role")
                                .asText(route.toString().matches("(GET|HEAD) .*") ? "read" : "write"))
                        .as(route.toString())
                        .isEqualTo(route.role().key()));
    }

    @Test
    void theReferenceListsExactlyTheOptionsThatEachRouteTakes() {
        for (Route route : gateway.routes()) {
            Set<String> documented =
                    new HashSet<>(OpenApi.options(OpenApi.operations().get(route.toString())));
            if (route.template().startsWith(Routes.TABLE)) {
                documented.add("table-uuid");
            }
            assertThat(route.options().names()).as(route.toString()).containsExactlyInAnyOrderElementsOf(documented);
        }
    }

    @Test
    void ourRoutesRefuseAnUnknownOptionAndAllRefuseAMisspeltOne() {
        Set<String> lenient = new HashSet<>();
        Stream.concat(routes(Audience.TENANT), routes(Audience.OPERATOR)).forEach(route -> {
            ApiCaller caller = route.audience() == Audience.TENANT ? victim.caller : gateway.operator();
            String method = route.method().name();
            String path = path(route, "victim", "t", table.id(), pin);
            for (String option : route.options().names()) {
                String misspelt = option.replace('-', '_').toUpperCase(Locale.ROOT);
                assertThat(caller.send(method, path + "?" + misspelt + "=1", "{}")
                                .status())
                        .as("%s with %s", route, misspelt)
                        .isEqualTo(400);
            }
            if (!route.standard()
                    && !caller.send(method, path + "?whatever=1", "{}")
                            .response()
                            .body()
                            .contains("unknown option whatever")) {
                lenient.add(route.toString());
            }
        });

        assertThat(lenient).containsExactlyInAnyOrder("GET /v1/config", "POST " + Routes.TABLE + "/metrics");
        assertUntouched();
    }

    @Test
    void aDropOrRenameWithAnUnknownGuardChangesNothingButIcebergsOtherRoutesIgnoreNewOptions() {
        victim.caller.send("DELETE", table.path() + "?if-unchanged=1", "").refused(400, "unknown option if-unchanged");
        victim.caller
                .send("DELETE", table.path() + "?purgeRequested=true?unchanged-since=0", "")
                .refused(400, "purgeRequested must be true or false");
        victim.caller
                .post(
                        victim.prefix + "/tables/rename?uuid=" + absentTable(),
                        "{'source':{'namespace':['ns'],'name':'t'},'destination':{'namespace':['ns'],'name':'u'}}")
                .refused(400, "unknown option uuid");
        assertUntouched();

        victim.caller.get(table.path() + "?referenced-by=ns%1Fv").ok();
        assertThat(victim.caller
                        .send("DELETE", table.path() + "?purgeRequested=true", "")
                        .status())
                .isEqualTo(204);
    }

    @Test
    void anotherTablesUuidInTheUrlStopsEveryRouteOfATable() {
        String guard = "?table-uuid=" + victim.table("u").id();
        String commit = "{'table-uuid':'%s','operation':'append'}".formatted(table.id());
        String change = "{'requirements':[],'updates':[{'action':'set-properties','updates':{'a':'b'}}]}";

        assertThat(victim.caller.send("HEAD", table.path() + guard, "").status())
                .isEqualTo(404);
        assertThat(victim.caller.post(table.path() + "/commits" + guard, commit).status())
                .isEqualTo(404);
        assertThat(victim.caller.keyed("k").post(table.path() + guard, change).status())
                .isEqualTo(404);
    }

    @Test
    void flagsAndFieldsThatAreNotUnderstoodAreRefused() {
        table.get("/files?statistics=no").refused(400, "statistics must be true or false");
        table.get("/files?statistics=False").ok();
        victim.caller
                .post(victim.prefix + "/pins/" + pin + "/renew", "{'lease_seconds':3600}")
                .refused(400, "unknown field lease_seconds");
        gateway.operator()
                .post("/admin/v1/tenants", "{'name':'a','suspended':true}")
                .refused(400, "unknown field suspended");
    }

    @Test
    void underAnotherTenantsPrefixNothingShowsWhatExists() {
        List<Route> prefixed = routes(Audience.TENANT)
                .filter(route -> route.template().contains("{prefix}"))
                .toList();
        for (Route route : prefixed) {
            ApiReply present = call(intruder.caller, route, "victim", "t", table.id(), pin);
            ApiReply absent = call(intruder.caller, route, "nobody", "none", absentTable(), absentTable() + ".1");

            assertThat(present.status()).as(route.toString()).isEqualTo(403);
            assertThat(present.response().body()).isEqualTo(absent.response().body());
        }
        assertThat(prefixed).hasSizeGreaterThan(25);
        assertThat(intruder.caller.get("/v1/config?warehouse=victim").json())
                .isEqualTo(intruder.caller.get("/v1/config?warehouse=nobody").json());
        assertUntouched();
    }

    @Test
    void anotherTenantsIdsAreWorthNothingUnderOnesOwnPrefix() {
        intruder.table("t");
        routes(Audience.TENANT)
                .filter(route -> !route.method().name().equals("DELETE")
                        || route.template().contains("{pin-id}"))
                .forEach(route -> {
                    ApiReply present = call(intruder.caller, route, "intruder", "t", table.id(), pin);
                    ApiReply absent =
                            call(intruder.caller, route, "intruder", "t", absentTable(), absentTable() + ".1");

                    assertThat(present.status())
                            .as(route.toString())
                            .isEqualTo(absent.status())
                            .isLessThan(500);
                    if (present.status() >= 400) {
                        assertThat(present.response().body())
                                .isEqualTo(absent.response().body());
                    }
                    assertThat(present.response().body())
                            .doesNotContain(table.id().toString());
                });
        assertUntouched();
    }

    @Test
    void anotherTenantsPageTokensAndRequestKeysAreWorthNothing() {
        victim.table("u");
        intruder.table("t");
        for (String listing : List.of(
                "/namespaces/ns/tables", "/namespaces/ns/tables/t/files", "/namespaces/ns/tables/t/snapshots")) {
            String token = victim.caller
                    .get(victim.prefix + listing + "?pageSize=1")
                    .ok()
                    .get("next-page-token")
                    .asText();

            intruder.caller
                    .get(intruder.prefix + listing + "?pageToken=" + token)
                    .refused(400, "not from this listing");
        }
        victim.caller
                .keyed("k")
                .post(victim.prefix + "/namespaces", "{'namespace':['a']}")
                .ok();
        intruder.caller
                .keyed("k")
                .post(intruder.prefix + "/namespaces", "{'namespace':['b']}")
                .ok();
    }

    @Test
    void noGuardedRouteTakesAMissingAlteredOrExpiredToken() {
        String[] parts = victim.token.split("\\.");
        String unsigned = Base64.getUrlEncoder().withoutPadding().encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8));
        List<ApiCaller> strangers = List.of(
                gateway.anonymous(),
                victim.caller.bearing("nonsense"),
                victim.caller.bearing(unsigned + "." + parts[1] + "."),
                victim.caller.bearing(
                        parts[0] + "." + parts[1] + "." + intruder.token.split("\\.")[2]));
        strangers.forEach(stranger -> {
            assertAllAnswer(401, stranger, Audience.TENANT);
            assertAllAnswer(401, stranger, Audience.OPERATOR);
        });
        assertAllAnswer(401, gateway.operator(), Audience.TENANT);
        assertAllAnswer(403, victim.caller, Audience.OPERATOR);
        assertUntouched();

        gateway.advance(Duration.ofMinutes(61));
        assertAllAnswer(401, victim.caller, Audience.TENANT);
    }

    private void assertAllAnswer(int status, ApiCaller caller, Audience audience) {
        routes(audience)
                .forEach(route -> assertThat(call(caller, route, "victim", "t", table.id(), pin)
                                .status())
                        .as(route.toString())
                        .isEqualTo(status));
    }

    private void assertUntouched() {
        assertThat(table.get("/head").snapshotId()).isEqualTo(2);
        assertThat(victim.caller.get(victim.prefix + "/pins/" + pin + "/files").snapshotId())
                .isEqualTo(2);
    }

    private TableId absentTable() {
        return new TableId(table.id().tenant(), table.id().shard(), table.id().serial() + 1000);
    }

    private Stream<Route> routes(Audience audience) {
        return gateway.routes().stream().filter(route -> route.audience() == audience);
    }

    private static ApiReply call(ApiCaller caller, Route route, String tenant, String name, TableId id, String pinId) {
        String body = route.template().endsWith("/commits")
                ? "{'table-uuid':'%s','operation':'append'}".formatted(id)
                : "{'lease-seconds':1}";
        String options = route.options().names().contains("table-uuid") ? "?table-uuid=" + id : "";
        return caller.send(route.method().name(), path(route, tenant, name, id, pinId) + options, body);
    }

    private static String path(Route route, String tenant, String name, TableId id, String pinId) {
        return route.template()
                .replaceAll("\\{(prefix|tenant)}", tenant)
                .replace("{namespace}", "ns")
                .replace("{table-uuid}", id.toString())
                .replace("{pin-id}", pinId)
                .replaceAll("\\{[^}]+}", name);
    }

    private static Audience audience(JsonNode security) {
        if (security.isMissingNode()) {
            return Audience.TENANT;
        }
        return security.isEmpty() ? Audience.ANYONE : Audience.OPERATOR;
    }
}
