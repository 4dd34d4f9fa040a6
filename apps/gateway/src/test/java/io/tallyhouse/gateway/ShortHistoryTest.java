package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables whose snapshots soon expire. */
class ShortHistoryTest {
    private final TestGateway gateway = new TestGateway(
            Map.of(),
            (backend, store) -> List.of(new IcebergRoutes(
                    backend,
                    new IcebergService(
                            backend.catalog(),
                            store,
                            new Scheduler(),
                            OtherRenderers.NONE,
                            Settings.DEFAULTS,
                            System::nanoTime))));
    private final TestTenant acme = gateway.tenant("acme");
    private final TestTable brief = acme.table(
            "brief",
            new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            Map.of("history.expire.max-snapshots-to-keep", "1"));

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void duckDbIsShownNoRestorePoints() {
        TestTable busy = acme.table("busy");
        busy.append("first");
        gateway.advance(Duration.ofHours(2));
        TestTable later = new TestTable(busy.store(), signedIn(), busy.id(), busy.path());
        IntStream.range(0, 1010).forEach(file -> later.append("f" + file));
        Function<String, List<String>> shownTo = agent -> signedIn()
                .with("User-Agent", agent)
                .get(busy.path())
                .ok()
                .at("/metadata/snapshots")
                .findValuesAsText("snapshot-id");

        assertThat(shownTo.apply("PyIceberg/0.12.0")).contains("1").hasSize(1001);
        assertThat(shownTo.apply("duckdb/v1.4.1(linux_amd64) cli"))
                .doesNotContain("1")
                .hasSize(1000);
    }

    @Test
    void aScanOfTheHeadIsPlannedThoughACommitFollowsEveryCallToItsShard() {
        brief.append("a");
        commitAfterEveryCall();

        assertThat(acme.caller.post(brief.path() + "/plan", "{}").ok().get("file-scan-tasks"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/files", "/files?filter=true", "/statistics"})
    void theHeadIsReadThoughACommitFollowsEveryCallToItsShard(String route) {
        brief.append("a");
        commitAfterEveryCall();

        assertThat(acme.caller.get(brief.path() + route).ok().get("snapshot-id").asLong())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitsKeyLastsAsLongAsATagKeepsItsSnapshot(boolean isDated) {
        String key = isDated ? new UUID(gateway.groups().clock().millis() << 16 | 0x7000, 1).toString() : "k";
        String body = brief.body("append", "", "");
        Supplier<ApiReply> commit = () -> signedIn().keyed(key).post(brief.path() + "/commits", body);
        commit.get().ok();
        acme.caller.send("PUT", brief.path() + "/tags/good", "").ok();
        brief.append("b");

        gateway.advance(Duration.ofHours(3));
        assertThat(commit.get().snapshotId()).isOne();

        signedIn().delete(brief.path() + "/tags/good").ok();
        if (isDated) {
            commit.get().refused(410, "too old");
        } else {
            assertThat(commit.get().snapshotId()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PUT, /tags/new, {}",
        "PUT, /tags/new, TAG",
        "GET, /files?tag=latest,",
        "POST, /pins, TAG",
        "POST, /restore, TAG"
    })
    void aRequestFollowsTheHeadOrATagThatMovesAfterAnyCallToItsShard(String method, String route, String body) {
        brief.append("a");
        // The first round moves nothing, and only fills the cache of names.
        for (int call = 0; call <= 8; call++) {
            commitAndTag();
            AtomicInteger callsLeft = new AtomicInteger(call);
            gateway.use((_, delivery) -> delivery.get().thenApply(reply -> {
                if (callsLeft.decrementAndGet() == 0) {
                    commitAndTag();
                }
                return reply;
            }));

            acme.caller
                    .send(method, brief.path() + route, body == null ? "" : body.replace("TAG", "{\"tag\":\"latest\"}"))
                    .ok();

            callsLeft.set(-1);
            acme.caller.delete(brief.path() + "/tags/new").ok();
        }
    }

    private void commitAndTag() {
        TableRef table = TableRef.byId(brief.id());
        Commits commits = gateway.backend().catalog().commits();
        Tables tables = gateway.backend().catalog().tables();
        commitNothing();
        Definition present = tables.describe(table).getDefinition();
        Definition.Builder next =
                present.toBuilder().putTags("latest", tables.head(table).getSnapshotId());
        commits.commit(
                table,
                Commit.newBuilder()
                        .setDefinitionVersion(present.getVersion())
                        .setDefinitionChange(DefinitionChange.newBuilder().setNext(next))
                        .build());
    }

    private void commitNothing() {
        gateway.backend()
                .catalog()
                .commits()
                .commit(
                        TableRef.byId(brief.id()),
                        Commit.newBuilder()
                                .addSnapshots(SnapshotDraft.getDefaultInstance())
                                .build());
    }

    private ApiCaller signedIn() {
        return gateway.anonymous()
                .bearing(acme.signIn().ok().required("access_token").asText());
    }

    private void commitAfterEveryCall() {
        AtomicBoolean committing = new AtomicBoolean();
        gateway.use((_, delivery) -> delivery.get().thenApply(reply -> {
            if (committing.compareAndSet(false, true)) {
                commitNothing();
                committing.set(false);
            }
            return reply;
        }));
    }
}
