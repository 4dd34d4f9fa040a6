package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.tallyhouse.gateway.routes.EventRoutes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal is true of every copy of its request, and stays true. */
class RefusalsTest extends GatewayTestBase {
    @Test
    void aRefusedCommitStaysRefusedForAsLongAsItsKeyLasts() {
        String early = table.body("append", table.file("a", ""), ",'base-snapshot-id':1");
        commit("k", early).refused(409, "based on snapshot 1");
        table.append("b");

        commit("k", early).refused(409, "use a new key");
        gateway.advance(Duration.ofMinutes(59));
        commit("k", early).refused(409, "use a new key");
        assertThat(table.files("")).containsExactly("b");
    }

    @Test
    void aCorrectedCommitMayUseTheKeyOfTheRefusedOne() {
        String file = table.file("a", "");
        commit("k", table.body("append", file, ",'base-snapshot-id':7")).refused(409, "based on snapshot 7");

        assertThat(commit("k", table.body("append", file, "")).snapshotId()).isOne();
    }

    @Test
    void aCommitThatIsRebuiltInAnotherOrderGetsItsFirstAnswer() {
        String counts = ",'value-counts':{'keys':[%s],'values':[%s]}";
        String plain = table.file("b", "");
        String first = table.body(
                "append",
                table.file("a", counts.formatted("1,2", "5,4")) + "," + plain,
                ",'summary':{'x':'1','y':'2'}");
        String rebuilt = table.body(
                "append",
                plain + "," + table.file("a", counts.formatted("2,1", "4,5")),
                ",'summary':{'y':'2','x':'1'}");
        commit("k", first).ok();

        assertThat(commit("k", rebuilt).snapshotId()).isOne();
        commit("k", rebuilt.replace("4,5", "5,4")).refused(400, "different request");
    }

    @ParameterizedTest
    @ValueSource(strings = {"would land", "has a stale schema-id", "names a dropped table"})
    void aCommitThatLandedBeforeTheUpgradeGetsItsFirstAnswer(String resend) {
        int schemaId = resend.contains("schema-id") ? 7 : 0;
        String body = table.body("append", "", ",'schema-id':" + schemaId);
        // How 0.2.0 spelled this body for its hash.
        String spelled = "{10\"table-uuid36\"%s9\"operation6\"append9\"add-files[]9\"schema-id%d,}"
                .formatted(table.id(), schemaId);
        RequestKey.Builder key = RequestKey.newBuilder()
                .setKey("k")
                .setFingerprint(Hashing.farmHashFingerprint64()
                        .hashString(spelled, UTF_8)
                        .asLong());
        gateway.backend()
                .catalog()
                .commits()
                .commit(
                        TableRef.byId(table.id()),
                        Commit.newBuilder()
                                .addSnapshots(SnapshotDraft.getDefaultInstance())
                                .addKeys(key)
                                .build());
        if (resend.contains("dropped")) {
            acme.caller.delete(table.path());
        }

        assertThat(commit("k", body).snapshotId()).isOne();
    }

    @Test
    void aRefusalThatCannotBeKeptIsNotGiven() {
        gateway.use((request, delivery) -> request.toStringUtf8().contains("stays refused")
                ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("the leader died"))
                : delivery.get());

        commit("k", table.body("append", table.file("a", ""), ",'base-snapshot-id':7"))
                .refused(429, "could not be settled");
    }

    @Test
    void aRestoreThatLandsAsItsNodeIsCutOffIsUnknown() {
        table.append("a");
        table.append("b");
        AtomicBoolean isCutOff = new AtomicBoolean();
        gateway.use((request, delivery) -> {
            if (isCutOff.get()) {
                return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("no leader"));
            }
            isCutOff.set(request.toStringUtf8().contains("restored-snapshot-id"));
            return isCutOff.get()
                    ? delivery.get()
                            .thenCompose(_ -> CompletableFuture.failedFuture(Failure.UNKNOWN.because("no reply")))
                    : delivery.get();
        });

        Reply reply = acme.caller.keyed("k").post(table.path() + "/restore", "{'snapshot-id':1}");

        gateway.use((_, delivery) -> delivery.get());
        assertThat(table.files("")).containsExactly("a");
        assertThat(reply.status()).isEqualTo(500);
    }

    @Test
    void aCreatingPostThatIsRefusedForNowLeavesNoTable() {
        EventSink overloaded = new EventSink() {
            @Override
            public Receipt append(TableRef to, EventPost post) {
                throw Failure.UNAVAILABLE.because("the store is full");
            }

            @Override
            public DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy) {
                return Definitions.first(new Schema(), PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
            }
        };
        try (TestGateway ingesting = new TestGateway(
                Map.of(), (backend, _) -> List.of(new EventRoutes(backend, overloaded, Duration.ofHours(1))))) {
            TestTenant tenant = ingesting.tenant("acme");
            String path = tenant.prefix + "/namespaces/ns/tables/t";

            tenant.caller.post(path + "/events?create=true", "{'id':1}").refused(429, "the store is full");

            tenant.caller.get(path + "/head").refused(404, "does not exist");
        }
    }

    private Reply commit(String key, String body) {
        return acme.caller.keyed(key).post(table.path() + "/commits", body);
    }
}
