package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.writes.BindingKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;

/** Tags: named pins with no end. They are part of a table's definition, and Iceberg engines see the same ones. */
public record TagRoutes(Backend backend) implements RouteSet {
    private static final String TAG = Routes.TABLE + "/tags/{tag}";
    private static final String KEEP_EXISTING = "keep-existing";
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_ATTEMPTS = 8;

    @Override
    public void addTo(Routes routes) {
        routes.tenant(GET, Routes.TABLE + "/tags", request -> backend.onTable(request, this::list));
        routes.tenant(
                PUT, TAG, request -> backend.audited(request, "set-tag", request.path("tag"), () -> set(request)));
        routes.tenant(
                DELETE,
                TAG,
                request -> backend.audited(request, "remove-tag", request.path("tag"), () -> remove(request)));
    }

    private Response list(TableRef table) {
        ObjectNode reply = Json.object();
        ArrayNode tags = reply.putArray("tags");
        new TreeMap<>(tables().describe(table).getDefinition().getTagsMap())
                .forEach((name, id) -> tags.add(describe(name, id)));
        return Response.json(reply);
    }

    private Response set(Request request) {
        String name = request.path("tag");
        if (name.isEmpty() || name.length() > MAX_NAME_CHARS || name.equals("main")) {
            throw Failure.INVALID.because("a tag's name has 1 to " + MAX_NAME_CHARS + " characters, and is not 'main'");
        }
        Fields body = new Fields(request.json());
        SnapshotChoice choice = SnapshotChoice.inBody(body, KEEP_EXISTING);
        boolean keepsExisting = body.flag(KEEP_EXISTING);
        long tagged = once(
                request,
                "set",
                (table, keys) -> SnapshotChoice.following(
                        () -> choice.resolve(tables(), table)
                                .orElseGet(() -> tables().head(table).getSnapshotId()),
                        snapshotId -> set(table, keys, name, snapshotId, keepsExisting)));
        return Response.json(describe(name, tagged));
    }

    private long set(TableRef table, List<RequestKey> keys, String name, long snapshotId, boolean keepsExisting) {
        if (snapshotId == 0) {
            throw Failure.INVALID.because("snapshot 0 is the empty table, which cannot be tagged");
        }
        return change(table, keys, snapshotId, next -> {
            long tagged = next.getTagsOrDefault(name, snapshotId);
            if (keepsExisting && tagged != snapshotId) {
                throw Failure.ALREADY_EXISTS.because("the tag %s keeps snapshot %d".formatted(name, tagged));
            }
            return withoutAge(next, name).putTags(name, snapshotId);
        });
    }

    /** Removing a tag that is not there succeeds, so that a resend does. */
    private Response remove(Request request) {
        String name = request.path("tag");
        once(
                request,
                "remove",
                (table, keys) ->
                        change(table, keys, 0, next -> withoutAge(next, name).removeTags(name)));
        return Response.noContent();
    }

    /** An engine's expiry would drop the next tag of that name by the age that this one was given. */
    private static Definition.Builder withoutAge(Definition.Builder next, String name) {
        if (!name.equals("main") && next.getView().containsRefRetention(name)) {
            next.getViewBuilder().removeRefRetention(name);
        }
        return next;
    }

    /** Returns the snapshot that the first copy of this request tagged. A refusal holds for every copy. */
    private long once(Request request, String action, ToLongBiFunction<TableRef, List<RequestKey>> change) {
        // The bodies of two requests for different changes can be the same.
        long subject = Hashing.farmHashFingerprint64()
                .hashString(action + " " + request.path("tag"), UTF_8)
                .asLong();
        Optional<RequestKey> key = request.requestKey()
                .map(given -> given.toBuilder()
                        .setFingerprint(given.getFingerprint() ^ subject)
                        .build());
        List<RequestKey> keys = key.stream().toList();
        return backend.onPostedTable(request, key, key.map(given -> BindingKeys.of(request, given, "tag")), table -> {
            try {
                return change.applyAsLong(table, keys);
            } catch (RequestException refusal) {
                return keptSnapshot(backend.catalog().commits().firstAnswerOrRefuse(table, keys, refusal))
                        .orElseThrow();
            }
        });
    }

    private static Optional<Long> keptSnapshot(CommitResult result) {
        return result.getKnownRepliesMap().values().stream()
                .findAny()
                .map(reply -> Longs.fromByteArray(reply.toByteArray()));
    }

    /** A key is kept even if nothing changes, since a late copy may find something to change. */
    private long change(
            TableRef table, List<RequestKey> keys, long snapshotId, UnaryOperator<Definition.Builder> edit) {
        ByteString reply = ByteString.copyFrom(Longs.toByteArray(snapshotId));
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Definition present = tables().describe(table).getDefinition();
            Definition next = edit.apply(present.toBuilder()).build();
            Commit.Builder commit = Commit.newBuilder().setDefinitionVersion(present.getVersion());
            keys.forEach(key -> commit.addKeys(key.toBuilder().setReply(reply)));
            if (!next.equals(present)) {
                commit.setDefinitionChange(DefinitionChange.newBuilder().setNext(next));
            } else if (keys.isEmpty()) {
                return snapshotId;
            }
            try {
                return keptSnapshot(backend.catalog().commits().commit(table, commit.build()))
                        .orElse(snapshotId);
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.CONFLICT
                        || tables().head(table).getDefinitionVersion() == present.getVersion()) {
                    throw refusal;
                }
            }
        }
        throw Failure.UNAVAILABLE.because("other changes of the table kept getting in first");
    }

    private static ObjectNode describe(String name, long snapshotId) {
        return Json.object().put("name", name).put("snapshot-id", snapshotId);
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
