package io.tallyhouse.gateway;

import io.tallyhouse.admission.Admission;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What the routes work with. */
public record Backend(Catalog catalog, Home home, StorageAccess storage, InstantSource clock, Admission admission)
        implements Gate {
    @Override
    public Level level() {
        return catalog.level();
    }

    /**
     * Runs a call on the table that the request's path names; see {@link Names#onTable}. A {@code table-uuid} in the
     * query keeps an old handle from reaching a table that has since taken the name.
     */
    public <T> T onTable(Request request, Function<TableRef, T> call) {
        TableName name = request.tableName();
        return home.names().onTable(request.tenant(), Kind.TABLE, name, table -> {
            if (!isMeant(request, table.id())) {
                throw Kind.TABLE.missing(name);
            }
            return call.apply(table);
        });
    }

    /** False if the query's {@code table-uuid} is another table's. */
    public static boolean isMeant(Request request, TableId table) {
        return request.query("table-uuid")
                .map(uuid -> uuid.equalsIgnoreCase(table.toString()))
                .orElse(true);
    }

    /**
     * As {@link #onTable}, but a {@code table-uuid} needs no look-up, so a resend finds its answer even after a rename.
     *
     * @param key the one under which a table keeps the post
     * @param binding the key under which the name keeps a refusal of the post; see {@link Names#postTo}
     */
    public <T> T onPostedTable(
            Request request, Optional<RequestKey> key, Optional<RequestKey> binding, Function<TableRef, T> call) {
        Optional<TableRef> byUuid = tableByUuid(request);
        return byUuid.isEmpty()
                ? onNamedTable(request, key.stream().toList(), binding, call)
                : call.apply(byUuid.get());
    }

    /** As {@link #onTable}, but with a binding, a refusal holds for every later table of the name. */
    public <T> T onNamedTable(
            Request request, List<RequestKey> keys, Optional<RequestKey> binding, Function<TableRef, T> call) {
        Predicate<TableId> hasLanded =
                table -> catalog.commits().firstAnswer(table, keys).isPresent();
        return binding.isEmpty()
                ? onTable(request, call)
                : home.names().postTo(request.tenant(), request.tableName(), binding.get(), hasLanded, call);
    }

    /** Empty unless the query has a {@code table-uuid}. It never blocks. */
    public static Optional<TableRef> tableByUuid(Request request) {
        TableName name = request.tableName();
        return request.query("table-uuid")
                .map(uuid -> new TableRef(
                        request.tenant().tableWithUuid(uuid).orElseThrow(() -> Kind.TABLE.missing(name)), name));
    }

    /**
     * For a request that finds its table by id alone. Returns the client with the role that it has there.
     */
    public Client authorize(Client client, Privilege needed, TableId table) {
        if (!client.grants().isNarrowed()) {
            return client;
        }
        TableName name = Grants.nameOf(catalog.tables().head(TableRef.byId(table)));
        if (!client.grants().allows(needed, Grants.path(name))) {
            throw Failure.NO_SUCH_TABLE.because("no table has this UUID");
        }
        return client.on(name);
    }

    /** Runs a change to the definition of the table or view that the path names, with an entry in the audit log. */
    public <T> T audited(Request request, String action, String detail, Supplier<T> change) {
        TableName name = request.tableName();
        String subject = String.join(".", name.getNamespaceList()) + "." + name.getName();
        return home.auditLog().aroundDdl(request.tenant(), new AuditLog.Act(action, subject, detail), change);
    }
}
