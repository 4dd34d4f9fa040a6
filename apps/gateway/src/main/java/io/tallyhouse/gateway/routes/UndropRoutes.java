package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.POST;

import io.tallyhouse.admission.Limit;
import io.tallyhouse.catalog.client.copy.DroppedTableCopy;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.upgrade.Change;
import java.util.List;
import java.util.Set;

/** Copies a dropped table into a staged one, which Iceberg's commit of a new table then names. */
public record UndropRoutes(Backend backend, ObjectStore store) implements RouteSet {
    private static final String PIN = "pin-id";

    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/undrop", this::copy);
    }

    /** A grant does not say whether it is for a namespace or a table, and its name may have passed from one to the other. */
    static void requireGrant(Backend backend, Request request, TableName dropped) {
        List<String> path = Grants.path(dropped);
        Grants grants = request.client().grants();
        if (grants.isNarrowed()
                && grants.entries().stream()
                        .filter(grant -> new Grants(List.of(grant)).allows(Privilege.WRITE, path))
                        .allMatch(grant -> isForAnotherKind(backend, request.tenant(), grant.path(), path))) {
            throw Failure.FORBIDDEN.because(
                    "this needs a grant to write that was meant for the dropped table or one of its namespaces");
        }
    }

    private static boolean isForAnotherKind(
            Backend backend, TenantAccount tenant, List<String> granted, List<String> path) {
        if (backend.has(Change.DOUBTED_GRANTS) && backend.home().names().isGrantInDoubt(tenant, granted)) {
            return true;
        }
        try {
            return granted.equals(path)
                    && !backend.home()
                            .namespaces()
                            .list(tenant, path.subList(0, path.size() - 1), Set.of(path.getLast()), "", 1)
                            .items()
                            .isEmpty();
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NO_SUCH_NAMESPACE) {
                throw refusal;
            }
            return false;
        }
    }

    private Response copy(Request request) {
        PinId pin = PinId.parse(
                request.tenant(),
                new Fields(request.json()).allowing(Set.of(PIN)).text(PIN));
        Catalog catalog = backend.catalog();
        Head dropped = catalog.tables().head(TableRef.byId(pin.table()));
        requireGrant(backend, request, Grants.nameOf(dropped));
        long pinned =
                catalog.pins().find(pin.table(), pin.number()).getSnapshot().getId();
        if (dropped.getState() != TableState.DROPPED || pinned != dropped.getSnapshotId()) {
            throw Failure.INVALID.because("the pin must be of a dropped table's last snapshot");
        }
        long quota = backend.admission()
                .reached(
                        request.tenant().id(),
                        Limit.STORED_BYTES,
                        backend.clock().millis());
        if (quota > 0) {
            throw Metered.storageRefusal(quota);
        }
        TableId copy = new DroppedTableCopy(
                        catalog,
                        backend.home().names(),
                        store,
                        request.tenant(),
                        pin.table(),
                        pin.number(),
                        request.tableName())
                .run();
        Totals totals = catalog.tables().head(TableRef.byId(copy)).getTotals();
        return Response.json(Json.object()
                .put("table-uuid", copy.toString())
                .put("rows", totals.getRecords() - totals.getPositionDeletes()));
    }
}
