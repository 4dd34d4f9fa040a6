package io.tallyhouse.gateway.iceberg;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.compat.JavaLibrary;
import io.tallyhouse.iceberg.compat.PyIceberg;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.types.Types;

/**
 * Keeps writers that use Iceberg's Java library from planning on the server. A job that replaces files must read them whole,
 * but that library asks for its plan as for any read, and then skips the row groups that the plan's filter rules out. A plan
 * with no filter is no remedy, since the library's generic reader has no other. See journal/bugs/planned-rewrite-lost-rows.md.
 */
final class PlanningMode {
    private PlanningMode() {}

    /** For a table's {@code config}, which overrides the client's own setting. */
    static Map<String, String> configFor(Request load, TableId table, Supplier<TableLayout> layout) {
        return mayWrite(load.client()) || !PlanCookie.of(load).admits(table) || hasFloatingPartitions(layout.get())
                ? Map.of("scan-planning-mode", "client")
                : Map.of();
    }

    static void noteLoad(Request request, Response load, TableId table) {
        if (isJava(request) && !mayWrite(request.client())) {
            PlanCookie.of(request).noteLoad(load, table);
        }
    }

    /** JSON has no number for a NaN or an infinity, and the library takes nothing else for such a partition's value. */
    private static boolean hasFloatingPartitions(TableLayout layout) {
        return layout.specs().values().stream()
                .flatMap(spec -> spec.fields().stream())
                .filter(field -> field.transform().isIdentity())
                .map(field -> layout.schema().findType(field.sourceId()))
                .anyMatch(type -> type instanceof Types.FloatType || type instanceof Types.DoubleType);
    }

    /** A table or catalog that was loaded from an earlier release still asks for plans. */
    static void refuseThoseItWouldMislead(Request request) {
        if (PyIceberg.namedIn(request::header).isPresent()) {
            throw Failure.UNSUPPORTED.because("PyIceberg may not plan on the server, because it could get the files of"
                    + " another table or schema than it loaded: set scan-planning-mode=client, or before 0.12"
                    + " rest-scan-planning-enabled=false");
        }
        if (mayWrite(request.client()) && isJava(request)) {
            throw Failure.UNSUPPORTED.because(
                    "Iceberg's Java library may plan on the server only with a credential of the role read, because"
                            + " its rewrites would lose rows: set scan-planning-mode=client");
        }
    }

    static boolean isJava(Request request) {
        return JavaLibrary.isNamedIn(request::header);
    }

    private static boolean mayWrite(Client client) {
        return client.role().includes(TenantRole.WRITE);
    }
}
