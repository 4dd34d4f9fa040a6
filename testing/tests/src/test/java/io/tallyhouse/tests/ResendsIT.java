package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.FormatMethod;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed request is sent again after what it made has been changed, renamed or dropped. */
class ResendsIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String TABLES = "/namespaces/app/tables";
    private static final String VIEWS = "/namespaces/app/views";
    private static final String SCHEMA = SchemaParser.toJson(Clicks.SCHEMA);
    private static final TableIdentifier NAME = TableIdentifier.of("app", "t");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private final Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());

    private record Keyed(URI url, String token, String body, String key) {
        HttpResponse<String> send() throws Exception {
            return send("POST");
        }

        HttpResponse<String> send(String method) throws Exception {
            return RawHttp.send(
                    method,
                    url,
                    Map.of(
                            "Authorization",
                            List.of("Bearer " + token),
                            "Content-Type",
                            List.of("application/json"),
                            "Idempotency-Key",
                            List.of(key)),
                    body);
        }

        JsonNode answer() throws Exception {
            HttpResponse<String> reply = send();
            assertThat(reply.statusCode()).as(reply.body()).isBetween(200, 204);
            return JSON.readTree(reply.body());
        }
    }

    @Test
    void aCreateGetsItsFirstAnswerAfterCommitsARenameADropAndAnotherCreate() throws Exception {
        Keyed create = post(TABLES, "{'name':'t','schema':%s}", SCHEMA);
        JsonNode first = create.answer();

        tenant.table(NAME).append(Clicks.rows(1));
        tenant.table(NAME).updateProperties(change -> change.set("owner", "ann"));
        assertSameTable(create.answer(), first);
        tenant.renameTable(NAME, TableIdentifier.of("app", "u"));
        assertSameTable(create.answer(), first);
        tenant.table(TableIdentifier.of("app", "u")).append(Clicks.rows(2));
        tenant.dropTable(TableIdentifier.of("app", "u"));
        assertSameTable(create.answer(), first);
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
        Clicks.create(tenant, "t");
        assertSameTable(create.answer(), first);
    }

    @Test
    void anEnginesCommitGetsItsFirstAnswerAfterLaterCommitsAndADrop() throws Exception {
        Table table = Clicks.create(tenant, "t");
        table.append(Clicks.rows(1));
        Keyed commit = setOwner(table, "ann");
        JsonNode first = commit.answer();

        table.append(Clicks.rows(2));
        tenant.dropTable(NAME);

        assertSameTable(commit.answer(), first);
    }

    @Test
    void aCommitThatChangedNothingUndoesNoLaterOne() throws Exception {
        Table table = Clicks.create(tenant, "t");
        setOwner(table, "ann").answer();
        Keyed idle = setOwner(table, "ann");
        idle.answer();
        setOwner(table, "bob").answer();

        idle.answer();
        assertThat(table.load().properties()).containsEntry("owner", "bob");
        tenant.dropTable(NAME);
        idle.answer();
    }

    @Test
    void bothStepsOfAStagedCreateGetTheirFirstAnswers() throws Exception {
        Keyed stage = post(TABLES, "{'name':'t','stage-create':true,'schema':%s}", SCHEMA);
        JsonNode staged = stage.answer();
        assertSameTable(stage.answer(), staged);
        Keyed complete = post(
                TABLES + "/t",
                "{'requirements':[{'type':'assert-create'}],'updates':[{'action':'assign-uuid','uuid':%s}]}",
                staged.at("/metadata/table-uuid"));
        JsonNode completed = complete.answer();

        tenant.table(NAME).append(Clicks.rows(1));
        assertSameTable(stage.answer(), staged);
        tenant.dropTable(NAME);

        assertSameTable(complete.answer(), completed);
        new Keyed(complete.url(), complete.token(), complete.body(), "a key that the first copy lacked").answer();
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
    }

    @Test
    void aViewsCreateAndChangeAreAnsweredAfterARenameAndADrop() throws Exception {
        Keyed create = post(
                VIEWS,
                "{'name':'v','schema':%s,'properties':{},'view-version':{'version-id':1,'timestamp-ms':1,'schema-id':0,'summary':{},'default-namespace':['app'],'representations':[{'type':'sql','sql':'SELECT 1','dialect':'ansi'}]}}",
                SCHEMA);
        JsonNode uuid = create.answer().at("/metadata/view-uuid");
        Keyed change = post(
                VIEWS + "/v",
                "{'requirements':[{'type':'assert-view-uuid','uuid':%s}],'updates':[{'action':'set-properties','updates':{'owner':'ann'}}]}",
                uuid);
        JsonNode changed = change.answer();

        post(
                        "/views/rename",
                        "{'source':{'namespace':['app'],'name':'v'},'destination':{'namespace':['app'],'name':'w'}}")
                .answer();
        assertSameTable(change.answer(), changed);
        assertThat(RawHttp.send("DELETE", url(VIEWS + "/w"), tenant.token(), "").statusCode())
                .isEqualTo(204);
        assertSameTable(change.answer(), changed);
        assertThat(create.answer().at("/metadata/view-uuid")).isEqualTo(uuid);
    }

    @Test
    void aTenantsCreateAndNewSecretUndoNoLaterSecretOrDeletion() throws Exception {
        Keyed create = asOperator("", "{\"name\":\"resent\"}");
        assertThat(create.answer()).isEqualTo(create.answer());
        Keyed replace = asOperator("/resent/secret", "");
        assertThat(replace.answer()).isEqualTo(replace.answer());

        TenantCredentials newest = CLUSTER.admin().replaceSecret("resent");
        assertThat(replace.send().statusCode()).isEqualTo(409);
        assertThat(CLUSTER.client().tenant(newest).namespaces(Namespace.empty()))
                .isEmpty();

        CLUSTER.admin().deleteTenant("resent");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> CLUSTER.admin().tenant("resent").isEmpty());
        assertThat(create.send().statusCode()).isEqualTo(409);
        assertThat(CLUSTER.admin().tenant("resent")).isEmpty();
    }

    @Test
    void aResentSuspensionOrDeletionUndoesNothingThatCameAfterIt() throws Exception {
        Admin admin = CLUSTER.admin();
        Keyed tooEarly = asOperator("/again", "");
        assertThat(tooEarly.send("DELETE").statusCode()).isEqualTo(404);
        admin.createTenant("again");
        assertThat(tooEarly.send("DELETE").statusCode()).isEqualTo(404);

        Keyed suspend = asOperator("/again/suspend", "");
        Keyed resume = asOperator("/again/resume", "");
        suspend.answer();
        resume.answer();
        suspend.answer();
        assertThat(admin.tenant("again").orElseThrow().state()).isEqualTo("active");
        admin.suspend("again");
        resume.answer();
        assertThat(admin.tenant("again").orElseThrow().state()).isEqualTo("suspended");

        Keyed delete = asOperator("/again", "");
        assertThat(delete.send("DELETE").statusCode()).isEqualTo(202);
        await().atMost(TestCluster.PATIENCE).until(() -> admin.tenant("again").isEmpty());
        assertThat(delete.send("DELETE").statusCode()).isEqualTo(202);
        TenantCredentials next = admin.createTenant("again");
        assertThat(delete.send("DELETE").statusCode()).isEqualTo(202);
        suspend.answer();
        assertThat(admin.tenant("again").orElseThrow().state()).isEqualTo("active");
        assertThat(CLUSTER.client().tenant(next).namespaces(Namespace.empty())).isEmpty();
    }

    @Test
    void aResentChangeOfLimitsOrRetentionUndoesNoLaterOne() throws Exception {
        Admin admin = CLUSTER.admin();
        Keyed limits = asOperator("/" + tenant.name() + "/limits", "{\"ddl\":5}");
        Keyed retention = asOperator("/" + tenant.name() + "/retention", "{\"max-snapshots-to-keep\":5}");
        limits.answer();
        assertThat(retention.send("PUT").statusCode()).isEqualTo(200);
        admin.changeLimits(tenant.name(), Map.of("ddl", 500L));
        admin.setRetention(tenant.name(), new Admin.Retention(null, null, 500L));

        limits.answer();
        assertThat(retention.send("PUT").statusCode()).isEqualTo(200);

        assertThat(admin.limits(tenant.name()).set()).containsEntry("ddl", 500L);
        assertThat(admin.retention(tenant.name()).maxSnapshotsToKeep()).isEqualTo(500);
    }

    @Test
    void aResentChangeOfRetentionSparesTheNextTenantOfItsName() throws Exception {
        Admin admin = CLUSTER.admin();
        Keyed retention = asOperator("/heir/retention", "{\"max-snapshots-to-keep\":1}");
        admin.createTenant("heir");
        assertThat(retention.send("PUT").statusCode()).isEqualTo(200);
        admin.deleteTenant("heir");
        await().atMost(TestCluster.PATIENCE).until(() -> admin.tenant("heir").isEmpty());
        admin.createTenant("heir");
        Admin.Retention before = admin.retention("heir");

        retention.send("PUT");

        assertThat(admin.retention("heir")).isEqualTo(before);
    }

    @Test
    void aChangeOfRetentionThatFoundNoTenantSparesOneThatIsMadeLater() throws Exception {
        Admin admin = CLUSTER.admin();
        Keyed retention = asOperator("/unborn/retention", "{\"max-snapshots-to-keep\":1}");
        assertThat(retention.send("PUT").statusCode()).isEqualTo(404);
        admin.createTenant("unborn");
        Admin.Retention before = admin.retention("unborn");

        assertThat(retention.send("PUT").statusCode()).isEqualTo(404);

        assertThat(admin.retention("unborn")).isEqualTo(before);
    }

    @Test
    void anOperatorsResendGetsNoCredentialOfTheNextTenantOfItsName() throws Exception {
        Admin admin = CLUSTER.admin();
        Keyed create = asOperator("/successor/credentials", "{\"credential\":\"etl\",\"role\":\"read\"}");
        admin.createTenant("successor");
        assertThat(create.send("POST").statusCode()).isEqualTo(200);
        admin.deleteTenant("successor");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> admin.tenant("successor").isEmpty());
        admin.createTenant("successor");

        assertThat(create.send("POST").statusCode()).isEqualTo(403);
    }

    @Test
    void anEnginesChangeThatFoundNoTableDoesNotLandOnceTheTableHasItsNameBack() throws Exception {
        post(TABLES, "{'name':'t','schema':%s}", SCHEMA).answer();
        Keyed change = setOwner(tenant.table(NAME), "ann");
        TableIdentifier away = TableIdentifier.of("app", "away");
        tenant.renameTable(NAME, away);
        assertThat(change.send().statusCode()).isEqualTo(404);
        tenant.renameTable(away, NAME);

        HttpResponse<String> late = change.send();

        assertThat(late.statusCode()).isEqualTo(400);
        assertThat(late.body()).contains("use a new key");
    }

    @Test
    void aKeyThatIsTooOldMakesNoTenantAndSetsNoSecret() throws Exception {
        String old = "00000000-0001-7000-8000-000000000000";
        for (Keyed request :
                List.of(asOperator("", "{\"name\":\"gone\"}"), asOperator("/" + tenant.name() + "/secret", ""))) {
            assertThat(new Keyed(request.url(), request.token(), request.body(), old)
                            .send()
                            .statusCode())
                    .isEqualTo(410);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?create=true&partition-by=none"})
    void aRefusedPostDoesNotLandInTheNextTableOfItsNameButAReplayedOneDoes(String query) throws Exception {
        createWithId("t", "int");
        Keyed landed = post(TABLES + "/t/events" + query, "{'id':1}");
        Keyed refused = post(TABLES + "/t/events" + query, "{'id':5000000000}");
        landed.answer();
        assertThat(refused.send().statusCode()).isEqualTo(400);

        tenant.dropTable(NAME);
        createWithId("t", "long");

        assertThat(landed.answer().get("snapshot-id").asLong()).isOne();
        assertRefusedAgain(refused, 400);
        Keyed again = post(TABLES + "/t/events" + query, "{'id':5000000000}");
        assertThat(again.answer().get("snapshot-id").asLong()).isEqualTo(2);
    }

    @Test
    void norInATableThatHasTheNameAgain() throws Exception {
        TableIdentifier away = TableIdentifier.of("app", "away");
        createWithId("t", "long");
        post(TABLES + "/t/events", "{'id':1}").answer();
        tenant.renameTable(NAME, away);
        createWithId("t", "int");
        Keyed refused = post(TABLES + "/t/events", "{'id':5000000000}");
        assertThat(refused.send().statusCode()).isEqualTo(400);

        tenant.dropTable(NAME);
        tenant.renameTable(away, NAME);

        assertRefusedAgain(refused, 400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?create=true&partition-by=none"})
    void aPostThatLandedGetsItsFirstAnswerOnceItsTableHasTheNameAgain(String query) throws Exception {
        TableIdentifier away = TableIdentifier.of("app", "away");
        createWithId("t", "long");
        Keyed landed = post(TABLES + "/t/events" + query, "{'id':5000000000}");
        JsonNode first = landed.answer();
        tenant.renameTable(NAME, away);
        landed.send();
        createWithId("t", "int");
        landed.send();
        tenant.dropTable(NAME);
        tenant.renameTable(away, NAME);

        assertThat(landed.answer()).isEqualTo(first);
        assertThat(post(TABLES + "/t/events", "{'id':1}")
                        .answer()
                        .get("snapshot-id")
                        .asLong())
                .isEqualTo(2);
    }

    /** The last request is the copy that has waited in a paused node. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPostThatFoundNoTableDoesNotLandBesideItsReplacement(boolean tableWasOnlyAway) throws Exception {
        TableIdentifier away = TableIdentifier.of("app", "away");
        if (tableWasOnlyAway) {
            createWithId("t", "long");
            post(TABLES + "/t/events", "{'id':0}").answer();
            tenant.renameTable(NAME, away);
        }
        Keyed refused = post(TABLES + "/t/events", "{'id':1}");
        assertThat(refused.send().statusCode()).isEqualTo(404);
        if (tableWasOnlyAway) {
            tenant.renameTable(away, NAME);
        } else {
            createWithId("t", "long");
        }
        post(TABLES + "/t/events", "{'id':1}").answer();

        assertRefusedAgain(refused, 404);
    }

    @Test
    void norDoesAnEnginesChangeThatAssertsNoUuid() throws Exception {
        Keyed refused =
                post(TABLES + "/t", "{'requirements':[],'updates':[{'action':'set-properties','updates':{'a':'b'}}]}");
        assertThat(refused.send().statusCode()).isEqualTo(404);
        createWithId("t", "long");

        assertRefusedAgain(refused, 404);
    }

    @Test
    void aPostThatFoundNoTableCanMakeItUnderTheSameKey() throws Exception {
        Keyed refused = post(TABLES + "/t/events", "{'id':1}");
        assertThat(refused.send().statusCode()).isEqualTo(404);

        URI creating = url(TABLES + "/t/events?create=true&partition-by=none");
        JsonNode landed = new Keyed(creating, refused.token(), refused.body(), refused.key()).answer();

        assertThat(refused.answer()).isEqualTo(landed);
    }

    @Test
    void aCreatingPostThatFoundNoNamespaceDoesNotLandOnceThereIsOne() throws Exception {
        Keyed refused = post("/namespaces/later/tables/t/events?create=true&partition-by=none", "{'id':1}");
        assertThat(refused.send().statusCode()).isEqualTo(404);

        post("/namespaces", "{'namespace':['later']}").answer();

        assertRefusedAgain(refused, 404);
    }

    private void createWithId(String name, String type) throws Exception {
        post(
                        TABLES,
                        "{'name':'%s','schema':{'type':'struct','fields':[{'id':1,'name':'id','type':'%s','required':false}]}}",
                        name,
                        type)
                .answer();
    }

    private static void assertRefusedAgain(Keyed request, int status) throws Exception {
        HttpResponse<String> late = request.send();
        assertThat(late.statusCode()).as(late.body()).isEqualTo(status);
        assertThat(late.body()).contains("use a new key");
    }

    private Keyed setOwner(Table table, String owner) {
        return post(
                TABLES + "/t",
                "{'requirements':[{'type':'assert-table-uuid','uuid':'%s'}],'updates':[{'action':'set-properties','updates':{'owner':'%s'}}]}",
                table.uuid(),
                owner);
    }

    @FormatMethod
    private Keyed post(String path, String json, Object... values) {
        return new Keyed(
                url(path),
                tenant.token(),
                String.format(json, values).replace('\'', '"'),
                UUID.randomUUID().toString());
    }

    private static Keyed asOperator(String path, String body) {
        return new Keyed(
                CLUSTER.nodes().getFirst().url().resolve("/admin/v1/tenants" + path),
                CLUSTER.adminToken(),
                body,
                UUID.randomUUID().toString());
    }

    private URI url(String path) {
        return CLUSTER.nodes().getFirst().url().resolve("/v1/" + tenant.name() + path);
    }

    /** Credentials are issued afresh. */
    private static void assertSameTable(JsonNode resent, JsonNode first) {
        assertThat(resent.get("metadata")).isEqualTo(first.get("metadata"));
        assertThat(resent.get("metadata-location")).isEqualTo(first.get("metadata-location"));
    }
}
