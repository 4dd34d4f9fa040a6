package io.tallyhouse.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.StorageAccess;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.writes.BindingKeys;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.commit.NewTables;
import io.tallyhouse.iceberg.commit.TableCommitter.Applied;
import io.tallyhouse.iceberg.compat.EngineProfile;
import io.tallyhouse.iceberg.compat.PlainRetry;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;

/** Creates, loads and commits to tables. */
record TableHandlers(Backend backend, IcebergService iceberg) {
    /** A client that gets 304 keeps its old credentials, so a tag lasts only this fraction of their life, and is for one secret. */
    private static final int TAGS_PER_HOLD = 25;

    private static final Set<Failure> NEVER_RESENT = Set.of(Failure.INVALID, Failure.UNSUPPORTED, Failure.TOO_LARGE);
    private static final String METADATA_LOCATION = "metadata-location";

    Response create(Request request) {
        EngineProfile engine = engine(request);
        ObjectNode body = Bodies.creation(request);
        TableName name = Bodies.newName(request, body);
        boolean staged = body.path("stage-create").asBoolean(false);
        Function<TableId, DefinitionChange> definition = id -> NewTables.first(id, body);
        Instant now = backend.clock().instant();
        TableId table = staged
                ? names().stage(request.tenant(), name, definition, request.requestKey())
                : names().create(request.tenant(), Kind.TABLE, name, definition, request.requestKey());
        if (isHidden(backend, request, table)) {
            return Response.noContent();
        }
        TableListing listing = iceberg.loader().afterCreate(table).with(engine.guards());
        return MetadataReply.to(request, listing::writeMetadata, access(request, engine, listing, !staged, now));
    }

    Response load(Request request) {
        Instant now = backend.clock().instant();
        String snapshots = request.query("snapshots").orElse("all").toLowerCase(Locale.ROOT);
        if (!snapshots.equals("all") && !snapshots.equals("refs")) {
            throw Failure.INVALID.because("snapshots is 'all' or 'refs'");
        }
        RetryCookie retry = RetryCookie.of(request);
        EngineProfile engine = engine(request);
        TableListing listing = engine.with(retry.state().forLoad(engine.guards()))
                .show(backend.onTable(request, iceberg.loader()::load));
        long period = now.toEpochMilli() / Math.max(1, holdDuration().toMillis() / TAGS_PER_HOLD);
        String tag = "\"%s\""
                .formatted(Hashing.murmur3_128()
                        .hashString(
                                listing.metadataLocation() + " " + snapshots + listing.guards() + period + " "
                                        + request.client().secretSerial(),
                                UTF_8));
        Response response = request.header("If-None-Match")
                        .filter(tags -> tags.contains(tag))
                        .isPresent()
                ? Response.notModified()
                : MetadataReply.to(
                        request,
                        snapshots.equals("refs") ? listing::writeReferencedMetadata : listing::writeMetadata,
                        access(request, engine, listing, true, now));
        retry.set(response, retry.state().afterLoad());
        PlanningMode.noteLoad(request, response, listing.table());
        return new ReplacementCookie(request)
                .noteLoad(
                        response.header("ETag", tag),
                        listing.snapshotId(),
                        listing.definition().getPropertiesMap());
    }

    Response commit(Request request) {
        ReplacementCookie cookie = new ReplacementCookie(request);
        CommitRequest commit = CommitRequest.of(Bodies.update(request), request.requestKey())
                .from(engine(request))
                .afterLoading(cookie.loadedSnapshotId());
        RetryCookie retry = RetryCookie.of(request);
        try {
            Response answer = retry.set(apply(request, retry.state().applyTo(commit)), PlainRetry.OFF);
            return commit.replacesAnyHead() || commit.createsTable() ? cookie.noteEnd(answer) : answer;
        } catch (RequestException refusal) {
            if (commit.replacesAnyHead() && NEVER_RESENT.contains(refusal.failure())) {
                return cookie.noteEnd(Response.error(refusal));
            }
            if (refusal.failure() != Failure.CONFLICT) {
                throw refusal;
            }
            Response answer = retry.set(Response.error(refusal), PlainRetry.afterConflict(commit));
            return commit.replacesAnyHead() ? cookie.noteRefusal(answer) : answer;
        }
    }

    private Response apply(Request request, CommitRequest commit) {
        Optional<TableId> meant = commit.tableUuid().flatMap(request.tenant()::tableWithUuid);
        Applied applied = commit.createsTable()
                ? completeStaged(request, commit, meant)
                : auditedChange(
                        request,
                        commit,
                        meant.or(() -> Backend.tableByUuid(request).map(TableRef::id)));
        if (isHidden(backend, request, applied.table())) {
            return Response.noContent();
        }
        TableListing listing = iceberg.loader()
                .afterCommit(applied, commit.keys())
                .with(engine(request).guards());
        return MetadataReply.to(
                request, listing::writeMetadata, Json.object().put(METADATA_LOCATION, listing.metadataLocation()));
    }

    /**
     * A resend finds its table or view by its key, also if that has since been moved out of the sender's grants. It must
     * still get a success, since after a refusal an engine deletes the files that it wrote.
     */
    static boolean isHidden(Backend backend, Request request, TableId changed) {
        return IcebergRefusals.afterChange(() -> {
            try {
                backend.authorize(request.client(), Privilege.WRITE, changed);
                return false;
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.NO_SUCH_TABLE) {
                    throw refusal;
                }
                return true;
            }
        });
    }

    private Applied auditedChange(Request request, CommitRequest commit, Optional<TableId> meant) {
        String altered = commit.updates().stream()
                .filter(TableHandlers::isDdl)
                .map(update -> update.getClass().getSimpleName())
                .distinct()
                .collect(Collectors.joining(" "));
        return altered.isEmpty()
                ? change(request, commit, meant)
                : backend.audited(request, "alter-table", altered, () -> change(request, commit, meant));
    }

    /** All but what an engine sends to write data or statistics. */
    private static boolean isDdl(MetadataUpdate update) {
        return switch (update) {
            case MetadataUpdate.SetSnapshotRef ref -> !ref.name().equals(SnapshotRef.MAIN_BRANCH);
            case MetadataUpdate.AddSnapshot _,
                    MetadataUpdate.SetStatistics _,
                    MetadataUpdate.SetPartitionStatistics _ -> false;
            default -> true;
        };
    }

    private Applied change(Request request, CommitRequest commit, Optional<TableId> meant) {
        try {
            Optional<RequestKey> binding = meant.isPresent()
                    ? Optional.empty()
                    : request.requestKey().map(key -> BindingKeys.of(request, key, "change"));
            return backend.onNamedTable(
                    request,
                    commit.keys(),
                    binding,
                    table -> iceberg.committer().commit(table, commit));
        } catch (RequestException refusal) {
            // The table may have lost the name since an earlier copy of this request landed.
            TableId table = meant.filter(_ -> refusal.failure() == Failure.NO_SUCH_TABLE)
                    .orElseThrow(() -> refusal);
            backend.catalog()
                    .commits()
                    .firstAnswerOrRefuse(new TableRef(table, request.tableName()), commit.keys(), refusal);
            return new Applied(table);
        }
    }

    /** The content lands first and the name second, so a reader never finds the table half made. */
    private Applied completeStaged(Request request, CommitRequest commit, Optional<TableId> meant) {
        TableId table = meant.orElseThrow(() -> Failure.UNSUPPORTED.because(
                "a commit can create only a table that was staged: send stage-create first, and assign its UUID"));
        backend.authorize(request.client(), Privilege.WRITE, table);
        iceberg.committer().commit(TableRef.byId(table), commit);
        try {
            names().publish(request.tenant(), table, request.tableName(), request.requestKey());
        } catch (RequestException refusal) {
            if (!IcebergRefusals.isFinal(refusal) || !wasEverNamed(table)) {
                throw refusal.failure() == Failure.ALREADY_EXISTS
                                && refusal.getMessage().startsWith("Table")
                        ? Failure.ALREADY_EXISTS.because("Requirement failed: table already exists")
                        : refusal;
            }
        }
        return new Applied(table);
    }

    /** Naming and dropping each raise the version, so one that lapsed unnamed is at 1. */
    private boolean wasEverNamed(TableId table) {
        Head head = backend.catalog().tables().head(TableRef.byId(table));
        return head.hasName() || head.getNameVersion() > 1;
    }

    /** @param heldAfter a time before the load took its hold, so that the credentials never outlast it */
    private ObjectNode access(
            Request request, EngineProfile engine, TableListing listing, boolean named, Instant heldAfter) {
        Client client = request.client();
        StorageAccess.Grant grant = backend.storage().forVisit(client, listing.table(), heldAfter.plus(holdDuration()));
        Map<String, String> config = new LinkedHashMap<>(grant.config());
        config.putAll(PlanningMode.configFor(
                request,
                listing.table(),
                () -> backend.catalog()
                        .tables()
                        .layout(listing.table(), listing.definition().getVersion())));
        engine.configureStorage(config, listing);
        ObjectNode fields = Json.object().putPOJO("config", config);
        fields.set("storage-credentials", grant.storageCredentials());
        return named ? fields.put(METADATA_LOCATION, listing.metadataLocation()) : fields;
    }

    private static EngineProfile engine(Request request) {
        return EngineProfile.of(request::header, request.client().role().includes(TenantRole.WRITE));
    }

    private Duration holdDuration() {
        return backend.catalog().pins().holdDuration();
    }

    private Names names() {
        return backend.home().names();
    }
}
