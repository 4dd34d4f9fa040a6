package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.TreeMap;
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
        return backend.onTable(
                request,
                table -> SnapshotChoice.following(
                        () -> choice.resolve(tables(), table)
                                .orElseGet(() -> tables().head(table).getSnapshotId()),
                        snapshotId -> set(table, name, snapshotId, keepsExisting)));
    }

    private Response set(TableRef table, String name, long snapshotId, boolean keepsExisting) {
        if (snapshotId == 0) {
            throw Failure.INVALID.because("snapshot 0 is the empty table, which cannot be tagged");
        }
        change(table, next -> {
            long tagged = next.getTagsOrDefault(name, snapshotId);
            if (keepsExisting && tagged != snapshotId) {
                throw Failure.ALREADY_EXISTS.because("the tag %s keeps snapshot %d".formatted(name, tagged));
            }
            return withoutAge(next, name).putTags(name, snapshotId);
        });
        return Response.json(describe(name, snapshotId));
    }

    /** Removing a tag that is not there succeeds, so that a resend does. */
    private Response remove(Request request) {
        String name = request.path("tag");
        return backend.onTable(request, table -> {
            change(table, next -> withoutAge(next, name).removeTags(name));
            return Response.noContent();
        });
    }

    /** An engine's expiry would drop the next tag of that name by the age that this one was given. */
    private static Definition.Builder withoutAge(Definition.Builder next, String name) {
        if (!name.equals("main") && next.getView().containsRefRetention(name)) {
            next.getViewBuilder().removeRefRetention(name);
        }
        return next;
    }

    private void change(TableRef table, UnaryOperator<Definition.Builder> edit) {
        for (int attempt = 1; ; attempt++) {
            Definition present = tables().describe(table).getDefinition();
            Definition next = edit.apply(present.toBuilder()).build();
            if (next.equals(present)) {
                return;
            }
            try {
                backend.catalog()
                        .commits()
                        .commit(
                                table,
                                Commit.newBuilder()
                                        .setDefinitionVersion(present.getVersion())
                                        .setDefinitionChange(
                                                DefinitionChange.newBuilder().setNext(next))
                                        .build());
                return;
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.CONFLICT || attempt == MAX_ATTEMPTS) {
                    throw refusal;
                }
            }
        }
    }

    private static ObjectNode describe(String name, long snapshotId) {
        return Json.object().put("name", name).put("snapshot-id", snapshotId);
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
