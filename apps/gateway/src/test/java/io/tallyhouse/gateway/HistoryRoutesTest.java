package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RefRetention;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.SnapshotView;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRoutesTest extends GatewayTestBase {
    @Test
    void laterPagesStayOnTheFirstPagesSnapshot() {
        List.of("a", "b", "c").forEach(table::append);
        JsonNode first = table.get("/files?pageSize=2").ok();
        table.append("d");

        JsonNode second = table.get(
                        "/files?pageToken=" + first.get("next-page-token").asText())
                .ok();

        assertThat(table.names(List.of(first, second))).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(second.get("snapshot-id").asLong()).isEqualTo(3);
        assertThat(acme.caller.pages(table.path() + "/snapshots?pageSize=2"))
                .map(page -> page.findValuesAsText("snapshot-id"))
                .containsExactly(List.of("1", "2"), List.of("3", "4"));
    }

    @Test
    void aPageTokenNeverCarriesOnInAnotherTable() {
        List.of("a", "b").forEach(table::append);
        String token =
                table.get("/files?pageSize=1").ok().get("next-page-token").asText();

        acme.table("other").get("/files?pageToken=" + token).refused(404, "does not exist");
        table.get("/snapshots?pageToken=" + token).refused(400, "pageToken");
        table.get("/files?pageToken=" + token.substring(4)).refused(400, "pageToken");
    }

    @Test
    void aNewTagDoesNotInheritTheAgeOfADroppedOne() {
        table.append("a");
        TableRef ref = TableRef.byId(table.id());
        Catalog catalog = gateway.backend().catalog();
        Definition present = catalog.tables().describe(ref).getDefinition();
        Definition.Builder aged = present.toBuilder();
        aged.getViewBuilder()
                .putRefRetention(
                        "week", RefRetention.newBuilder().setMaxRefAgeMs(5).build());
        catalog.commits()
                .commit(
                        ref,
                        Commit.newBuilder()
                                .setDefinitionVersion(present.getVersion())
                                .setDefinitionChange(
                                        DefinitionChange.newBuilder().setNext(aged))
                                .build());

        acme.caller.send("PUT", table.path() + "/tags/week", "").ok();

        assertThat(catalog.tables().describe(ref).getDefinition().getView().getRefRetentionMap())
                .isEmpty();
    }

    @Test
    void aSnapshotThatTheFirstReleaseReplacedIsListedWithItsOwnColumns() {
        table.append("a");
        TableRef ref = TableRef.byId(table.id());
        Catalog catalog = gateway.backend().catalog();
        Definition present = catalog.tables().describe(ref).getDefinition();
        Schema next = new Schema(1, Types.NestedField.optional(3, "other", Types.StringType.get()));
        // That release marked the snapshot, and not the definition.
        catalog.commits()
                .commit(
                        ref,
                        Commit.newBuilder()
                                .setBaseSnapshotId(1)
                                .setDefinitionVersion(present.getVersion())
                                .setDefinitionChange(DefinitionChange.newBuilder()
                                        .setNext(present.toBuilder()
                                                .setCurrentSchemaId(1)
                                                .addSchemaIds(1))
                                        .addAddedParts(Definitions.part(next)))
                                .addSnapshots(SnapshotDraft.newBuilder()
                                        .setOperation(Operation.OVERWRITE)
                                        .addRemove("a")
                                        .setView(SnapshotView.newBuilder().setReplacesTable(true)))
                                .build());

        assertThat(table.get("/files?snapshot-id=1").ok().get("schema").findValuesAsText("name"))
                .containsExactly("id", "name");
        assertThat(table.get("/files").ok().get("schema").findValuesAsText("name"))
                .containsExactly("other");
    }

    @Test
    void readsAsOfAnIdATimeOrATagAndNeverANearbySnapshot() {
        table.append("a");
        long firstAtMs =
                table.get("/snapshots").ok().at("/snapshots/0/timestamp-ms").asLong();
        acme.caller.send("PUT", table.path() + "/tags/first", "").ok();
        gateway.advance(Duration.ofMinutes(1));
        table.append("b");
        table.append("c");

        assertThat(table.files("snapshot-id=2")).containsExactlyInAnyOrder("a", "b");
        assertThat(table.files("timestamp-ms=" + (firstAtMs + 1000))).containsExactly("a");
        table.get("/files?snapshot-id=9").refused(404, "");
        table.get("/files?tag=none").refused(404, "no tag none");
        table.get("/files?tag=first&snapshot-id=1").refused(400, "only one");

        gateway.advance(Duration.ofDays(8));
        TestTable later = signedInAgain();

        later.get("/files?snapshot-id=2").refused(410, "");
        assertThat(later.files("tag=first")).containsExactly("a");
        assertThat(later.get("/tags").ok()).isEqualTo(json("{'tags':[{'name':'first','snapshot-id':1}]}"));
        later.caller()
                .send("PUT", table.path() + "/tags/second", "{'snapshot-id':2}")
                .refused(410, "");
        later.caller().delete(table.path() + "/tags/first").ok();
        later.get("/files?snapshot-id=1").refused(410, "");
    }

    @Test
    void badFiltersAreRefusedByName() {
        table.append("a");

        table.get("/files?filter=" + encode("{'type':")).refused(400, "the filter is malformed");
        table.get("/files?filter=" + encode("{'type':'not','child':".repeat(500)))
                .refused(400, "nesting");
        table.get("/files?filter=" + encode("{'type':'eq','term':'nope','value':1}"))
                .refused(400, "nope");
        table.get("/files?pageSize=0").refused(400, "pageSize");
        table.get("/files?snapshot-id=x").refused(400, "snapshot-id");
    }

    @Test
    void aLateCopyOfAChangeToATagUndoesNoLaterOne() {
        String tag = table.path() + "/tags/good";
        table.append("a");
        acme.caller.keyed("absent").delete(tag).ok();
        acme.caller.keyed("set").send("PUT", tag, "").ok();
        acme.caller.keyed("same").send("PUT", tag, "{'snapshot-id':1}").ok();
        acme.caller.keyed("early").send("PUT", tag, "{'snapshot-id':3}").refused(404, "");
        acme.caller.keyed("drop").delete(tag).ok();
        table.append("b");
        acme.caller.send("PUT", tag, "").ok();
        table.append("c");

        acme.caller.keyed("absent").delete(tag).ok();
        acme.caller.keyed("drop").delete(tag).ok();
        assertThat(acme.caller.keyed("set").send("PUT", tag, "").snapshotId()).isEqualTo(1);
        acme.caller.keyed("same").send("PUT", tag, "{'snapshot-id':1}").ok();
        acme.caller.keyed("early").send("PUT", tag, "{'snapshot-id':3}").refused(404, "");

        assertThat(table.files("tag=good")).containsExactlyInAnyOrder("a", "b");
        acme.caller.keyed("set").delete(tag).refused(400, "different request");
        acme.caller.keyed("set").send("PUT", tag + "2", "").refused(400, "different request");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItLandAfterACopyFoundNoTable(boolean givesUuid) {
        String tag = table.path() + "/tags/good" + (givesUuid ? "?table-uuid=" + table.id() : "");
        table.append("a");
        acme.caller.send("PUT", tag, "").ok();
        acme.rename("t", "u").ok();
        acme.caller.keyed("drop").delete(tag).refused(404, "");
        acme.rename("u", "t").ok();

        acme.caller.keyed("drop").delete(tag).refused(givesUuid ? 400 : 404, "");

        assertThat(table.files("tag=good")).containsExactly("a");
    }

    @Test
    void aRestoreUndoesALoadOnceHoweverOftenItIsSent() {
        table.append("a");
        acme.caller.send("PUT", table.path() + "/tags/good", "").ok();
        table.append("bad");
        ApiCaller keyed = acme.caller.keyed("k");

        assertThat(keyed.post(table.path() + "/restore", "{'tag':'good'}").snapshotId())
                .isEqualTo(3);
        table.append("b");
        acme.caller.delete(table.path() + "/tags/good").ok();
        assertThat(keyed.post(table.path() + "/restore", "{'tag':'good'}").snapshotId())
                .isEqualTo(3);

        assertThat(table.files("")).containsExactlyInAnyOrder("a", "b");
        acme.caller.post(table.path() + "/restore", "{}").refused(400, "needs a snapshot-id");
    }

    @Test
    void aRestoreThatNamesTheHeadDiscardsNoLaterCommit() {
        table.append("a");
        table.append("bad");
        table.append("late");

        acme.caller
                .post(table.path() + "/restore", "{'snapshot-id':1,'base-snapshot-id':2}")
                .refused(409, "is at 3");

        assertThat(table.files("")).hasSize(3);
        acme.caller
                .post(table.path() + "/restore", "{'snapshot-id':1,'base-snapshot-id':3}")
                .ok();
        assertThat(table.files("")).containsExactly("a");
    }

    @Test
    void aRemovalTakesWhatItsSnapshotHadOnceAndNeverPartOfAPartition() {
        table.append("a");
        table.append("b");
        table.append("later");
        String route = table.path() + "/remove-partitions";
        String terms = "{'table-uuid':'%s','read-snapshot-id':2".formatted(table.id());
        String someRows = ",'filter-schema-id':0,'filter':{'type':'lt','term':'id','value':5}}";

        acme.caller.post(route, terms + "}").refused(400, "filter is missing");
        acme.caller.post(route, terms + someRows).refused(400, "only some rows");
        for (int copy = 0; copy < 2; copy++) {
            assertThat(acme.caller
                            .keyed("k")
                            .post(route, terms + ",'filter':true}")
                            .snapshotId())
                    .isEqualTo(4);
        }

        assertThat(table.files("")).containsExactly("later");
        acme.caller.post(route, terms + ",'filter':true}").refused(409, "cannot remove");
    }

    @Test
    void anOldTablesUuidInTheBodyNeverReachesTheTableThatTookItsName() {
        table.append("a");
        String body = "{'table-uuid':'%s','snapshot-id':1}".formatted(table.id());
        ApiCaller keyed = acme.caller.keyed("k");
        assertThat(keyed.post(table.path() + "/restore", body).snapshotId()).isEqualTo(2);
        acme.caller.delete(table.path()).ok();
        TestTable recreated = acme.table("t");
        recreated.append("b");
        recreated.append("c");

        acme.caller.post(table.path() + "/restore", body).refused(404, "does not exist");
        acme.caller.post(table.path() + "/pins", body).refused(404, "does not exist");
        acme.caller.send("PUT", table.path() + "/tags/old", body).refused(404, "does not exist");
        assertThat(keyed.post(table.path() + "/restore", body).snapshotId()).isEqualTo(2);
        assertThat(recreated.files("")).containsExactlyInAnyOrder("b", "c");
    }

    @Test
    void aPinOutlivesRenameAndDropAndItsCredentialsOutliveIt() {
        table.append("a");
        JsonNode pin =
                acme.caller.post(table.path() + "/pins", "{'lease-seconds':60}").ok();
        String path = acme.prefix + "/pins/" + pin.get("pin-id").asText();
        table.append("b");
        acme.rename("t", "u").ok();
        acme.caller.delete(acme.prefix + "/namespaces/ns/tables/u").ok();
        gateway.advance(Duration.ofSeconds(50));

        JsonNode renewed =
                acme.caller.post(path + "/renew", "{'lease-seconds':60}").ok();
        gateway.advance(Duration.ofSeconds(50));

        assertThat(table.names(acme.caller.pages(path + "/files?"))).containsExactly("a");
        JsonNode config = renewed.at("/storage-credentials/0/config");
        assertThat(config.get("s3.session-token").asText()).isEqualTo("READ");
        assertThat(config.get("s3.session-token-expires-at-ms").asLong())
                .isGreaterThan(renewed.get("expires-at-ms").asLong());
        acme.caller.delete(path).ok();
        acme.caller.get(path + "/files").refused(410, "");
        acme.caller.post(path + "/renew", "").refused(410, "");
    }

    @Test
    void aFilteredListingTakesOneReadOfTheShardEvenUnderAnOlderPin() {
        table.append("a");
        String pin = acme.caller
                .post(table.path() + "/pins", "{}")
                .ok()
                .get("pin-id")
                .asText();
        table.append("b");
        String files = "/files?filter=" + encode("true");
        AtomicInteger reads = new AtomicInteger();
        gateway.use((request, delivery) -> {
            reads.addAndGet(request.startsWith(ShardSection.TABLES.address(ByteString.EMPTY)) ? 1 : 0);
            return delivery.get();
        });

        assertThat(table.names(List.of(
                        acme.caller.get(acme.prefix + "/pins/" + pin + files).ok())))
                .containsExactly("a");
        assertThat(reads).hasValue(1);
        assertThat(table.names(List.of(table.get(files).ok()))).containsExactly("a", "b");
        assertThat(reads).hasValue(2);
    }

    @Test
    void badLeasesAreRefused() {
        for (String seconds : List.of("0", "-1", "86401", "9223372036854775807", "'60'")) {
            acme.caller
                    .post(table.path() + "/pins", "{'lease-seconds':" + seconds + "}")
                    .refused(400, "lease");
        }
        acme.caller
                .post(table.path() + "/pins", "{'lease-seconds':1,'snapshot_id':1}")
                .refused(400, "snapshot_id");
    }

    @Test
    void anEngineRefreshesItsCredentialsAfterARenameAndADrop() {
        table.append("a");
        JsonNode credentials = table.get("/credentials").ok().get("storage-credentials");
        String refresh = "/"
                + credentials
                        .at("/0/config/client.refresh-credentials-endpoint")
                        .asText();
        gateway.backend().catalog().pins().hold(TableRef.byId(table.id()), OptionalLong.empty());

        acme.rename("t", "u").ok();
        acme.caller.delete(acme.prefix + "/namespaces/ns/tables/u").ok();

        assertThat(acme.caller.get(refresh).ok().get("storage-credentials").findValuesAsText("prefix"))
                .containsExactly(table.id().location());
        assertThat(credentials.at("/0/config/s3.endpoint").asText())
                .isEqualTo(OneNodeCluster.NODE.s3Url().toString());
        table.get("/credentials").refused(404, "does not exist");
    }

    private TestTable signedInAgain() {
        ApiCaller caller =
                acme.caller.bearing(acme.signIn().ok().get("access_token").asText());
        return new TestTable(table.store(), caller, table.id(), table.path());
    }
}
