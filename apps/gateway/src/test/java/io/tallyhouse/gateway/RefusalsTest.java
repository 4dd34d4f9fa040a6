package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import io.tallyhouse.gateway.writes.EventRoutes;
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
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    @ValueSource(strings = {"would land", "has a stale schema-id", "names a dropped table", "is by a newer client"})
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

        String resent =
                resend.contains("newer client") ? body.replace("'add-files'", "'hex-bounds':true,'add-files'") : body;

        assertThat(commit("k", resent).snapshotId()).isOne();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"{'tag':'good'}|404|no tag", "{'snapshot-id':1}|410|has expired"})
    void aRestoreThatHasPinnedItsSnapshotDoesNotLandOnceItsResendWasRefused(String body, int status, String cause) {
        TestTable brief = acme.table(
                "brief",
                new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
                PartitionSpec.unpartitioned(),
                Map.of("history.expire.max-snapshots-to-keep", "1"));
        brief.append("a");
        acme.caller.send("PUT", brief.path() + "/tags/good", "").ok();
        brief.append("b");
        Supplier<ApiReply> restore = () -> acme.caller.keyed("k").post(brief.path() + "/restore", body);
        Supplier<ApiReply> wakeFirstCopy = stalledBeforeItLands(restore);
        acme.caller.delete(brief.path() + "/tags/good").ok();
        brief.append("c");
        gateway.advance(Duration.ofMinutes(1));

        restore.get().refused(status, cause);

        wakeFirstCopy.get().refused(status, "use a new key");
        assertThat(brief.files("")).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aRestoreThatFoundNoTableDoesNotLandOnceTheTableHasItsNameBack() {
        table.append("a");
        table.append("b");
        Supplier<ApiReply> restore = () ->
                acme.caller.keyed("k").post(table.path() + "/restore?table-uuid=" + table.id(), "{'snapshot-id':1}");
        Supplier<ApiReply> wakeFirstCopy = stalledBeforeItLands(restore);
        acme.rename("t", "away").ok();
        restore.get().refused(404, "does not exist");
        acme.rename("away", "t").ok();

        wakeFirstCopy.get().refused(400, "use a new key");
        assertThat(table.files("")).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aCommitThatFoundNoTableMayFollowTheRenameWithItsKey() {
        String body = table.body("append", table.file("a", ""), "");
        acme.rename("t", "away").ok();
        commit("k", body).refused(404, "does not exist");

        acme.caller
                .keyed("k")
                .post(acme.prefix + "/namespaces/ns/tables/away/commits", body)
                .ok();

        acme.rename("away", "t").ok();
        assertThat(commit("k", body).snapshotId()).isOne();
    }

    @Test
    void aCommitThatIsRefusedOnceTheNameIsBackStaysRefusedUnderAnyName() {
        String body = table.body("append", table.file("a", ""), "");
        acme.rename("t", "away").ok();
        commit("k", body).refused(404, "does not exist");
        acme.rename("away", "t").ok();
        commit("k", body).refused(400, "use a new key");
        acme.rename("t", "away").ok();

        acme.caller
                .keyed("k")
                .post(acme.prefix + "/namespaces/ns/tables/away/commits", body)
                .refused(400, "use a new key");
    }

    @Test
    void aLateRestoreFromAFastClockSparesTheNamesNextTable() {
        long aheadMs = gateway.groups().clock().millis() + Duration.ofHours(2).toMillis();
        String fastKey = new UUID(aheadMs << 16 | 0x7000, Long.MIN_VALUE).toString();
        BiFunction<ApiCaller, String, ApiReply> restore =
                (sender, key) -> sender.keyed(key).post(table.path() + "/restore", "{'snapshot-id':1}");
        table.append("a");
        restore.apply(acme.caller, fastKey).ok();
        restore.apply(acme.caller, "undated").ok();
        acme.rename("t", "old").ok();
        acme.table("t").append("b");
        gateway.advance(Duration.ofMinutes(70));
        ApiCaller later = gateway.anonymous()
                .bearing(acme.signIn().ok().required("access_token").asText());
        // Keys are swept in order, and this one counts as new once it has been.
        await().until(() -> restore.apply(later, "undated").status() == 200);

        restore.apply(later, fastKey).refused(410, "no longer has this name");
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

        ApiReply reply = acme.caller.keyed("k").post(table.path() + "/restore", "{'snapshot-id':1}");

        gateway.use((_, delivery) -> delivery.get());
        assertThat(table.files("")).containsExactly("a");
        assertThat(reply.status()).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"thousands=point", "unit=kg"})
    void anOptionThatThePreviousReleaseIgnoresWaitsForItsLevel(String option) {
        EventSink reached = new EventSink() {
            @Override
            public Receipt append(TableRef to, EventPost post) {
                throw Failure.INVALID.because("the post was read");
            }

            @Override
            public DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy) {
                throw Failure.INVALID.because("the post was read");
            }
        };
        try (TestGateway ingesting = new TestGateway(
                Map.of(), (backend, _) -> List.of(new EventRoutes(backend, reached, Duration.ofHours(1))))) {
            ingesting.groups().setLevel(Level.FIVE);
            TestTenant tenant = ingesting.tenant("acme");
            String path = tenant.prefix + "/namespaces/ns/tables/t/events?create=true";

            tenant.caller.post(path, "{'id':1}").refused(400, "the post was read");
            tenant.caller.post(path + "&" + option, "{'id':1}").refused(400, "needs level 6");
            ingesting.groups().setLevel(Level.SIX);
            tenant.caller.post(path + "&" + option, "{'id':1}").refused(400, "the post was read");
        }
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

    @Test
    void aCreatingPostWhoseNameKeepsChangingHandsIsRefusedOnlyForNow() {
        AtomicReference<TestTenant> owner = new AtomicReference<>();
        String path = "/v1/acme/namespaces/ns/tables/t";
        EventSink overtaken = new EventSink() {
            @Override
            public Receipt append(TableRef to, EventPost post) {
                owner.get().caller.delete(path);
                throw Failure.NO_SUCH_TABLE.because("Table does not exist");
            }

            @Override
            public DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy) {
                owner.get().table("t");
                return Definitions.first(new Schema(), PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
            }
        };
        try (TestGateway ingesting = new TestGateway(
                Map.of(), (backend, _) -> List.of(new EventRoutes(backend, overtaken, Duration.ofHours(1))))) {
            owner.set(ingesting.tenant("acme"));

            owner.get().caller.post(path + "/events?create=true", "{'id':1}").refused(429, "kept");
        }
    }

    /** Returns what lets the restore go on, and gives its reply. */
    private Supplier<ApiReply> stalledBeforeItLands(Supplier<ApiReply> restore) {
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        gateway.use(
                (request, delivery) -> request.toStringUtf8().contains("restored-snapshot-id") && stalled.complete(true)
                        ? woken.thenCompose(_ -> delivery.get())
                        : delivery.get());
        CompletableFuture<ApiReply> reply = CompletableFuture.supplyAsync(restore, Thread::startVirtualThread);
        assertThat(stalled).succeedsWithin(Duration.ofMinutes(1));
        return () -> {
            woken.complete(true);
            return reply.join();
        };
    }

    private ApiReply commit(String key, String body) {
        return acme.caller.keyed(key).post(table.path() + "/commits", body);
    }
}
