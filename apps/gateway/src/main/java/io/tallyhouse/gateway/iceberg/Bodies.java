package io.tallyhouse.gateway.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.SchemaLimits;
import io.tallyhouse.model.catalog.TableName;
import java.util.Locale;
import java.util.Set;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;

/** Parses the bodies that tables and views share. */
final class Bodies {
    /** Iceberg's builders compare each of these with all the earlier ones. */
    private static final Set<String> COMPARED_UPDATES =
            Set.of("add-schema", "set-current-schema", "add-spec", "add-sort-order", "add-view-version");

    private static final int MAX_COMPARED_UPDATES = 1000;

    private Bodies() {}

    static ObjectNode creation(Request request) {
        ObjectNode body = request.json();
        SchemaLimits.check(body.path("schema"));
        return body;
    }

    /** The name to create, which the caller's grants must cover. */
    static TableName newName(Request request, ObjectNode body) {
        TableName name = TableName.newBuilder()
                .addAllNamespace(request.namespace())
                .setName(Request.validated("request", () -> JsonUtil.getString("name", body)))
                .build();
        request.client().grants().require(Privilege.WRITE, Grants.path(name));
        return name;
    }

    static UpdateTableRequest update(Request request) {
        ObjectNode body = request.json();
        long compared = body.path("updates")
                .valueStream()
                .filter(update ->
                        COMPARED_UPDATES.contains(update.path("action").asText().toLowerCase(Locale.ROOT)))
                .count();
        if (compared > MAX_COMPARED_UPDATES) {
            throw Failure.TOO_LARGE.because(
                    "a commit has at most %d changes of schema, partition spec, sort order or view version"
                            .formatted(MAX_COMPARED_UPDATES));
        }
        body.path("updates").forEach(update -> SchemaLimits.check(update.path("schema")));
        return Request.validated("commit", () -> {
            Preconditions.checkArgument(body.has("updates"), "it has no updates");
            return UpdateTableRequestParser.fromJson(body);
        });
    }
}
