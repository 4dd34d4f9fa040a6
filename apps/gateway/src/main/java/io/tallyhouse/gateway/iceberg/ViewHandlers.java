package io.tallyhouse.gateway.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.view.Views;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import org.apache.iceberg.rest.requests.CreateViewRequest;
import org.apache.iceberg.rest.requests.CreateViewRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/** Creates, loads and replaces views. */
record ViewHandlers(Backend backend, Names names, Views views) {
    Response create(Request request) {
        ObjectNode body = Bodies.creation(request);
        CreateViewRequest view = Request.validated("view", () -> CreateViewRequestParser.fromJson(body));
        TableName name = Bodies.newName(request, body);
        try {
            return afterChange(
                    request,
                    names.create(request.tenant(), Kind.VIEW, name, id -> Views.first(id, view), request.requestKey()));
        } catch (RequestException refusal) {
            // Java's view builder leaves its checks to the server, and its callers expect the builder's exception.
            if (refusal.failure() == Failure.INVALID && refusal.getCause() instanceof IllegalArgumentException cause) {
                return Response.error(400, "IllegalArgumentException", String.valueOf(cause.getMessage()));
            }
            throw refusal;
        }
    }

    Response load(Request request) {
        return reply(names.onTable(request.tenant(), Kind.VIEW, request.tableName(), views::load));
    }

    Response commit(Request request) {
        UpdateTableRequest update = Bodies.update(request);
        try {
            return afterChange(
                    request,
                    names.onTable(
                            request.tenant(),
                            Kind.VIEW,
                            request.tableName(),
                            view -> views.commit(view, update, request.requestKey())));
        } catch (RequestException refusal) {
            // The view may have lost the name since an earlier copy of this request landed.
            TableId view = Views.uuidIn(update)
                    .flatMap(request.tenant()::tableWithUuid)
                    .filter(_ -> refusal.failure() == Failure.NO_SUCH_VIEW)
                    .orElseThrow(() -> refusal);
            views.refuseUnlessApplied(new TableRef(view, request.tableName()), request.requestKey(), refusal);
            return afterChange(request, view);
        }
    }

    private Response afterChange(Request request, TableId view) {
        if (TableHandlers.isHidden(backend, request, view)) {
            return Response.noContent();
        }
        return reply(IcebergRefusals.afterChange(() -> views.load(TableRef.byId(view))));
    }

    private static Response reply(ViewMetadata view) {
        return Response.streamed(json -> {
            json.writeStartObject();
            json.writeStringField("metadata-location", view.metadataFileLocation());
            json.writeFieldName("metadata");
            ViewMetadataParser.toJson(view, json);
            json.writeEndObject();
        });
    }
}
