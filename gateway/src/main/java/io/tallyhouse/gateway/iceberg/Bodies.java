package io.tallyhouse.gateway.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.catalog.TableName;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;

/** Parses the bodies that tables and views share. */
final class Bodies {
    private Bodies() {}

    static ObjectNode creation(Request request) {
        ObjectNode body = request.json();
        SchemaShape.check(body.path("schema"));
        return body;
    }

    static TableName newName(Request request, ObjectNode body) {
        return TableName.newBuilder()
                .addAllNamespace(request.namespace())
                .setName(Request.validated("request", () -> JsonUtil.getString("name", body)))
                .build();
    }

    static UpdateTableRequest update(Request request) {
        ObjectNode body = request.json();
        body.path("updates").forEach(update -> SchemaShape.check(update.path("schema")));
        return Request.validated("commit", () -> {
            Preconditions.checkArgument(body.has("updates"), "it has no updates");
            return UpdateTableRequestParser.fromJson(body);
        });
    }
}
