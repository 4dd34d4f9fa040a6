package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.NewTenants;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator can do. */
public final class Admin {
    private static final RoutePath ADMIN = RoutePath.ROOT.to("admin", "v1");
    private static final RoutePath TENANTS = ADMIN.to("tenants");
    private static final RoutePath NODES = ADMIN.to("nodes");
    private static final Duration REBUILD_PATIENCE = Duration.ofSeconds(20);
    private static final Duration NEW_TENANT_PATIENCE = Duration.ofSeconds(75);
    private static final Duration REBUILD_TIME = Duration.ofMinutes(2);
    private static final Duration FINALIZE_TIME = Duration.ofSeconds(30);
    private static final Duration AUDIT_PAGE_TIME = Duration.ofMinutes(1);
    /** A page reads at least one whole file. */
    private static final Duration ROWS_PAGE_TIME = Duration.ofMinutes(10);

    public record TenantStatus(String name, String state) {}

    /** For a tenant's tables that do not set their own. Zero means the default. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Retention(
            @Nullable Long maxSnapshotAgeMs,
            @Nullable Long minSnapshotsToKeep,
            @Nullable Long maxSnapshotsToKeep) {}

    private final Rest rest;

    Admin(Rest rest) {
        this.rest = rest;
    }

    /** After a restore or a rebuild, this can take over a minute. */
    public TenantCredentials createTenant(String name) {
        Stopwatch waited = Stopwatch.createStarted();
        while (true) {
            try {
                return RestJson.as(
                        TenantCredentials.class, rest.send("POST", TENANTS, Map.of("name", name), Resend.WITH_KEY));
            } catch (RequestException refusal) {
                if (!NewTenants.isWait(refusal) || waited.elapsed().compareTo(NEW_TENANT_PATIENCE) > 0) {
                    throw refusal;
                }
            }
        }
    }

    /** A tenant that is being deleted is listed until nothing of it is left. */
    public Stream<TenantStatus> tenants() {
        return rest.items(TENANTS, "tenants").map(json -> RestJson.as(TenantStatus.class, json));
    }

    public Optional<TenantStatus> tenant(String name) {
        try {
            return Optional.of(RestJson.as(TenantStatus.class, rest.get(TENANTS.to(name))));
        } catch (RequestException refused) {
            if (refused.failure() == Failure.NOT_FOUND) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    /** Sets the secret of the tenant's first credential. The old one stops working. */
    public TenantCredentials replaceSecret(String tenant) {
        return RestJson.as(
                TenantCredentials.class, rest.send("POST", TENANTS.to(tenant, "secret"), null, Resend.WITH_KEY));
    }

    public Access access(String tenant) {
        return new Access(rest, TENANTS.to(tenant));
    }

    /** Within a minute no credential of the tenant works, on any port. It keeps all that it has. */
    public void suspend(String tenant) {
        rest.send("POST", TENANTS.to(tenant, "suspend"), null, Resend.WITH_KEY);
    }

    public void resume(String tenant) {
        rest.send("POST", TENANTS.to(tenant, "resume"), null, Resend.WITH_KEY);
    }

    /** The operator's own acts, from the entry after this number. */
    public Stream<AuditEntry> auditLog(long after) {
        return AuditEntry.read(rest, ADMIN.to("audit-log"), after);
    }

    public Retention retention(String tenant) {
        return RestJson.as(Retention.class, rest.get(TENANTS.to(tenant, "retention")));
    }

    /** A limit that is null stays as it is. Returns all three. */
    public Retention setRetention(String tenant, Retention changes) {
        return RestJson.as(
                Retention.class, rest.send("PUT", TENANTS.to(tenant, "retention"), changes, Resend.WITH_KEY));
    }

    /** The limits in force, by name, and those of them that an operator has set. */
    public record Limits(
            Map<String, Long> limits,
            Map<String, Long> set,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String pool) {}

    public Limits limits(String tenant) {
        return RestJson.as(Limits.class, rest.get(TENANTS.to(tenant, "limits")));
    }

    /**
     * Zero puts a limit back to its default, and those left out stay. Every node follows within about a second.
     *
     * @param limits numbers, and for {@code pool} a name, or an empty one for the shared workers
     */
    public Limits changeLimits(String tenant, Map<String, ?> limits) {
        return RestJson.as(Limits.class, rest.send("POST", TENANTS.to(tenant, "limits"), limits, Resend.WITH_KEY));
    }

    public Usage usage(String tenant) {
        return RestJson.as(Usage.class, rest.get(TENANTS.to(tenant, "usage")));
    }

    /** Every tenant's, deleted ones' too. */
    public Stream<MeteredUsage> metering(MeteredUsage.Period period) {
        return MeteredUsage.read(rest, ADMIN, period);
    }

    public Stream<MeteredUsage> metering(String tenant, MeteredUsage.Period period) {
        return MeteredUsage.read(rest, TENANTS.to(tenant), period);
    }

    /** Starts to remove all that the tenant has. That is complete when {@link #tenant} no longer finds it. */
    public void deleteTenant(String name) {
        rest.send("DELETE", TENANTS.to(name), null, Resend.WITH_KEY);
    }

    /** Every tenant's queries that are queued or running. */
    public Stream<QueryStatus> openQueries() {
        return Queries.list(rest, ADMIN.to("queries"));
    }

    /** Newest first, those that have ended included. */
    public Stream<QueryStatus> queries(String tenant) {
        return Queries.list(rest, TENANTS.to(tenant, "queries"));
    }

    public QueryStatus cancelQuery(String tenant, String queryId) {
        return RestJson.as(
                QueryStatus.class,
                rest.send("DELETE", TENANTS.to(tenant, "queries", queryId), null, Resend.REPEATABLE));
    }

    /**
     * @param kind {@code pin}, or {@code hold} for one that an Iceberg engine's load took
     * @param table null once the table has been dropped
     */
    public record PinStatus(
            String pinId,
            String kind,
            String tableUuid,
            @Nullable String table,
            long snapshotId,
            long expiresAtMs) {}

    public Stream<PinStatus> pins(String tenant) {
        return rest.items(TENANTS.to(tenant, "pins"), "pins").map(json -> RestJson.as(PinStatus.class, json));
    }

    /** Its snapshot's files may then be collected under whoever is reading them. */
    public void endPin(String tenant, String pinId) {
        rest.send("DELETE", TENANTS.to(tenant, "pins", pinId), null, Resend.REPEATABLE);
    }

    public ClusterStatus cluster() {
        return RestJson.as(ClusterStatus.class, rest.get(ADMIN.to("cluster")));
    }

    /** @param replaces a node to remove, whose share this one takes */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public record NewNode(
            String id,
            URI url,
            @JsonProperty("s3-url") URI s3Url,
            String peerAddress,
            List<String> roles,
            @Nullable String zone,
            @Nullable String replaces) {}

    /** This and the other changes return once they are decided; {@link #cluster} shows how far they have come. */
    public void addNode(NewNode node) {
        rest.send("POST", NODES, node, Resend.WITH_KEY);
    }

    public void drainNode(String id) {
        rest.send("POST", NODES.to(id, "drain"), null, Resend.WITH_KEY);
    }

    /** Until {@link #resumeNode}, what the node holds is not rebuilt elsewhere, however long it is silent. */
    public void holdNode(String id) {
        rest.send("POST", NODES.to(id, "hold"), null, Resend.WITH_KEY);
    }

    public void resumeNode(String id) {
        rest.send("POST", NODES.to(id, "resume"), null, Resend.WITH_KEY);
    }

    /** Its worker then takes only the queries of tenants that have this pool. */
    public void reserveNode(String id, String pool) {
        rest.send("PUT", NODES.to(id, "pool"), Map.of("pool", pool), Resend.WITH_KEY);
    }

    public void releaseNode(String id) {
        rest.send("DELETE", NODES.to(id, "pool"), null, Resend.WITH_KEY);
    }

    /** Drains it first. Its id cannot be used again. */
    public void removeNode(String id) {
        rest.send("DELETE", NODES.to(id), null, Resend.WITH_KEY);
    }

    /** Promises that the node's disk is no old copy. If it is one, acknowledged writes can be lost. */
    public void vouchFor(String id) {
        rest.send("POST", NODES.to(id, "vouch"), null, Resend.REPEATABLE);
    }

    /**
     * How a stopped part would go on from the best copy that is left.
     *
     * @param sources the nodes that have that copy
     * @param lastWriteMs of the newest write in it; any that was acknowledged later is lost
     * @param unheard nodes that did not answer, and may hold a better copy
     */
    public record PartRebuild(String part, List<String> sources, long lastWriteMs, List<String> unheard) {}

    /** Changes nothing. It is empty if no part is stopped. */
    public List<PartRebuild> planRebuild() {
        return parts(forRebuild(Failure.UNAVAILABLE).get(ADMIN.to("rebuild")));
    }

    /** Carries out a plan, which can lose acknowledged writes. Returns the parts that were still stopped. */
    public List<PartRebuild> rebuild(List<PartRebuild> plan) {
        return rebuild(plan, false);
    }

    /** @param resume does not suspend the tenants of rebuilt home shards, whose revoked secrets may then work again */
    public List<PartRebuild> rebuild(List<PartRebuild> plan, boolean resume) {
        Map<String, Long> lastWrites =
                plan.stream().collect(Collectors.toMap(PartRebuild::part, PartRebuild::lastWriteMs));
        return parts(forRebuild(Failure.UNKNOWN)
                .send(
                        "POST",
                        ADMIN.to("rebuild"),
                        Map.of("confirmed-last-write-ms", lastWrites, "resume", resume),
                        Resend.REPEATABLE));
    }

    /** A rebuild may take long, but that is no reason to keep the cause of a lasting failure from the operator. */
    private Rest forRebuild(Failure outcome) {
        return rest.allowing(REBUILD_TIME).watchedBy((refusal, since) -> {
            if (since.compareTo(REBUILD_PATIENCE) > 0
                    && Set.of(Failure.UNKNOWN, Failure.UNAVAILABLE).contains(refusal.failure())) {
                throw outcome.because(String.valueOf(refusal.getMessage()), refusal);
            }
        });
    }

    private static List<PartRebuild> parts(JsonNode reply) {
        return reply.required("parts")
                .valueStream()
                .map(part -> RestJson.as(PartRebuild.class, part))
                .toList();
    }

    /**
     * For the {@code backup} and {@code restore} commands, whose messages may change with any release.
     *
     * @param work how long the step takes when all is well
     */
    public byte[] backupStep(byte[] request, Duration work) {
        return rest.allowing(work).post(ADMIN.to("backup-steps"), "application/x-protobuf", request, Resend.FREELY);
    }

    public UpgradeStatus upgradeStatus() {
        return RestJson.as(UpgradeStatus.class, rest.get(ADMIN.to("upgrade")));
    }

    /** Makes the newest level active. After this, no node can go back to the earlier release. */
    public UpgradeStatus finalizeUpgrade() {
        return RestJson.as(
                UpgradeStatus.class,
                rest.allowing(FINALIZE_TIME).send("POST", ADMIN.to("upgrade", "finalize"), null, Resend.REPEATABLE));
    }

    /** Begins to divide the shard's tables with a new one, unless that is under way. Returns the new shard. */
    public int splitShard(int shard) {
        return rest.send("POST", ADMIN.to("shards", Integer.toString(shard), "split"), null, Resend.WITH_KEY)
                .path("new-shard")
                .asInt();
    }

    /** Adds shards until there are this many. */
    public void setShardCount(int count) {
        rest.send("PUT", ADMIN.to("shards"), Map.of("count", count), Resend.WITH_KEY);
    }

    /** Audits the catalog against the store while it serves, reporting each problem when it is found. */
    public CheckTotals check(Consumer<CheckTotals.Problem> problems) {
        return check(false, problems, (_, _) -> {});
    }

    /**
     * The same, for a caller that wants to know why the audit is held up, which can last for ten minutes.
     *
     * @param withRows whether to read every current data file too
     * @param refusals is given each refusal, and how long the audit has been refused. It may throw to end the audit
     */
    public CheckTotals check(
            boolean withRows, Consumer<CheckTotals.Problem> problems, BiConsumer<RequestException, Duration> refusals) {
        CheckTotals totals = new CheckTotals(0, 0, 0, 0, 0);
        for (JsonNode page : rest.allowing(withRows ? ROWS_PAGE_TIME : AUDIT_PAGE_TIME)
                .watchedBy(refusals)
                .pages(ADMIN.to("check").with("rows", String.valueOf(withRows)))) {
            page.required("problems")
                    .forEach(problem -> problems.accept(RestJson.as(CheckTotals.Problem.class, problem)));
            totals = totals.plus(RestJson.as(CheckTotals.class, page));
        }
        return totals;
    }

    /** Compares the replicas of a shard, or of the root group if that is zero, up to the first range in which they differ. */
    public List<GroupDigests> digests(int group) {
        return Streams.stream(
                        rest.allowing(AUDIT_PAGE_TIME).pages(ADMIN.to("groups", String.valueOf(group), "digests")))
                .map(range -> RestJson.as(GroupDigests.class, range))
                .toList();
    }

    /** Deletes the files under a UUID that is no table's, as those of a table whose creation a rebuild has lost. */
    public void eraseLeaked(String tableUuid) {
        rest.allowing(AUDIT_PAGE_TIME).send("DELETE", ADMIN.to("leaks", tableUuid), null, Resend.REPEATABLE);
    }
}
