package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sending a request again stands for a copy of it that waited in a paused node. */
class FinalAnswersIT {
    private static final TableIdentifier NAME = TableIdentifier.of("app", "t");
    private static final TableIdentifier OTHER_NAME = TableIdentifier.of("app", "u");
    private static final String CREATING = "/events?create=true&partition-by=none";
    private static final String EVENT = "{'id':1,'name':'one'}";
    private static final String VIEW_VERSION =
            "{'version-id':%d,'timestamp-ms':1,'schema-id':0,'summary':{},'default-namespace':['app'],'representations':[{'type':'sql','dialect':'duckdb','sql':'SELECT %1$d'}]}";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private final Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());

    @Test
    void anEnginesCommitThatWasRefusedStaysSoOnceItsRequirementHolds() throws Exception {
        Table table = Clicks.create(tenant, "t");
        String commit =
                "{'requirements':[{'type':'assert-ref-snapshot-id','ref':'main','snapshot-id':1}],'updates':[{'action':'set-properties','updates':{'owner':'ann'}}]}";
        assertRefused(post("", "k", commit), 409, "has changed");
        table.append(Clicks.rows(1));

        assertRefused(post("", "k", commit), 409, "use a new key");
        assertThat(table.load().properties()).doesNotContainKey("owner");
        assertLands(post("", "new", commit));
    }

    @Test
    void aCommitThatMetAnotherTableUnderItsNameStaysRefusedOnceItsOwnIsBack() throws Exception {
        Table table = Clicks.create(tenant, "t");
        String commit =
                "{'requirements':[{'type':'assert-table-uuid','uuid':'%s'}],'updates':[{'action':'set-properties','updates':{'owner':'ann'}}]}"
                        .formatted(table.uuid());
        tenant.renameTable(NAME, OTHER_NAME);
        Clicks.create(tenant, "t");
        assertRefused(post("", "k", commit), 409, "UUID");
        tenant.dropTable(NAME);
        tenant.renameTable(OTHER_NAME, NAME);

        assertRefused(post("", "k", commit), 409, "use a new key");
    }

    @Test
    void aViewsReplacementThatWasRefusedStaysSoOnceItCouldLand() throws Exception {
        Clicks.create(tenant, "t");
        assertLands(postTo(
                "views",
                "create",
                "{'name':'v','schema':{'type':'struct','schema-id':0,'fields':[]},'properties':{},'view-version':%s}"
                        .formatted(VIEW_VERSION.formatted(1))));
        String replace = "{'updates':[{'action':'set-current-view-version','view-version-id':2}]}";
        assertRefused(postTo("views/v", "k", replace), 400, "unknown version");
        assertLands(postTo(
                "views/v",
                "add",
                "{'updates':[{'action':'add-view-version','view-version':%s}]}".formatted(VIEW_VERSION.formatted(2))));

        assertRefused(postTo("views/v", "k", replace), 400, "use a new key");
        assertLands(postTo("views/v", "new", replace));
    }

    @Test
    void aCreatingPostIsToldThatAViewHasItsName() throws Exception {
        Clicks.create(tenant, "other");
        assertLands(postTo(
                "views",
                "create",
                "{'name':'t','schema':{'type':'struct','schema-id':0,'fields':[]},'properties':{},'view-version':%s}"
                        .formatted(VIEW_VERSION.formatted(1))));

        assertRefused(post(CREATING, "k", EVENT), 404, "a view has this name");
    }

    @Test
    void aPostThatCouldMakeNoTableStaysOutOfTheOneThatItsCorrectionMakes() throws Exception {
        String twoTimes = "{'opened':'2027-01-05T12:00:00Z','closed':'2027-01-05T13:00:00Z'}";
        assertRefused(post("/events?create=true", "k", twoTimes), 400, "partition-by");
        assertLands(post(CREATING, "k", twoTimes));

        assertRefused(post("/events?create=true", "k", twoTimes), 400, "use a new key");
        assertThat(tenant.table(NAME).head().snapshotId()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void postsLandInTheTableThatHasTheNameWhateverKeysItsLastTableKnew(boolean isDropped) throws Exception {
        Clicks.create(tenant, "t");
        for (String events : List.of(EVENT, "{'id':2,'name':'two'}")) {
            assertLands(post("/events", "k", events));
            if (isDropped) {
                tenant.dropTable(NAME);
            } else {
                tenant.renameTable(
                        NAME,
                        TableIdentifier.of(
                                "app", "t" + tenant.tables(Clicks.NAMESPACE).count()));
            }
            Clicks.create(tenant, "t");
        }

        assertLands(post("/events", "k", "{'id':2,'name':'two'}"));
        assertThat(Clicks.readIds(tenant.table(NAME))).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"maker", "follower"})
    void aLateCopyOfACreatingPostRevivesNoTable(String key) throws Exception {
        assertLands(post(CREATING, "maker", EVENT));
        assertLands(post(CREATING, "follower", EVENT));
        assertLands(post(CREATING, key, EVENT));
        assertThat(tenant.table(NAME).head().snapshotId()).isEqualTo(2);
        tenant.dropTable(NAME);

        assertRefused(post(CREATING, key, EVENT), 410, "key '" + key + "'");
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
        assertLands(post(CREATING, "new", EVENT));
    }

    /** Release 0.2.0 kept a creating post's key only in its table, as a post without {@code create} still does. */
    @Test
    void norDoesOneThatLandedBeforeTheUpgrade() throws Exception {
        Clicks.create(tenant, "t");
        assertLands(post("/events", "k", EVENT));
        tenant.dropTable(NAME);

        assertRefused(post(CREATING, "k", EVENT), 410, "key 'k'");
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
        assertLands(post(CREATING, "new", EVENT));
    }

    @Test
    void norIfItsTableWasRenamed() throws Exception {
        Clicks.create(tenant, "t");
        assertLands(post("/events", "k", EVENT));
        tenant.renameTable(NAME, OTHER_NAME);

        assertRefused(post(CREATING, "k", EVENT), 410, "key 'k'");
        assertThat(tenant.tables(Clicks.NAMESPACE)).hasSize(1);
    }

    @Test
    void norIfItsTableWasTheSecondToLoseTheName() throws Exception {
        Clicks.create(tenant, "t");
        tenant.dropTable(NAME);
        Clicks.create(tenant, "t");
        assertLands(post("/events", "k", EVENT));
        tenant.renameTable(NAME, OTHER_NAME);
        Clicks.create(tenant, "t");
        tenant.dropTable(NAME);

        assertRefused(post(CREATING, "k", EVENT), 410, "key 'k'");
        assertThat(tenant.tables(Clicks.NAMESPACE)).hasSize(1);
    }

    @Test
    void aResentRestoreFollowsItsTableAndSparesTheNamesNext() throws Exception {
        Table table = Clicks.create(tenant, "t");
        Table other = Clicks.create(tenant, "other");
        for (Table each : List.of(table, other, table, other)) {
            each.append(Clicks.rows(1));
        }
        String restore = "{'snapshot-id':1}";
        HttpResponse<String> first = post("/restore", "k", restore);
        assertLands(first);
        tenant.renameTable(NAME, OTHER_NAME);
        // This makes the node forget which table had the name.
        assertRefused(post("/events", "other", EVENT), 404, "does not exist");

        assertThat(post("/restore", "k", restore).body()).isEqualTo(first.body());
        tenant.renameTable(other.name(), NAME);
        assertRefused(post("/restore", "k", restore), 410, table.uuid().toString());
        assertThat(tenant.table(NAME).head().snapshotId()).isEqualTo(2);
    }

    private HttpResponse<String> post(String route, String key, String json) throws Exception {
        return postTo("tables/t" + route, key, json);
    }

    private HttpResponse<String> postTo(String route, String key, String json) throws Exception {
        return RawHttp.send(
                "POST",
                CLUSTER.nodes().getFirst().url().resolve("/v1/" + tenant.name() + "/namespaces/app/" + route),
                Map.of("Authorization", List.of("Bearer " + tenant.token()), "Idempotency-Key", List.of(key)),
                json.replace('\'', '"'));
    }

    private static void assertLands(HttpResponse<String> reply) {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }

    private static void assertRefused(HttpResponse<String> reply, int status, String cause) {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
        assertThat(reply.body()).contains(cause);
    }
}
