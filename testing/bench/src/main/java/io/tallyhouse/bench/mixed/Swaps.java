package io.tallyhouse.bench.mixed;

import com.google.common.collect.Sets;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Leaders;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.RequestException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RenameTableRequest;

/** The DDL. Each swap creates a table, renames it and drops it, as a model's run does. */
final class Swaps {
    private static final String PREFIX = "model_";
    private static final Schema SCHEMA = EventFile.schema(Shapes.TYPICAL_COLUMNS);

    /** One tenant's names that should exist, and those that a request of unknown outcome may have made or removed. */
    private record Names(Namespace namespace, Set<String> present, Set<String> inDoubt) {}

    private final Fleet fleet;
    private final Leaders nodes;
    private final Map<Tenant, Names> names = new ConcurrentHashMap<>();

    Swaps(Fleet fleet, Leaders nodes) {
        this.fleet = fleet;
        this.nodes = nodes;
    }

    void run(Errand errand, int number, Schedule.Swap swap) {
        Fleet.Member beside = fleet.tables().get(swap.table());
        Tenant tenant = beside.tenant();
        Namespace namespace = beside.table().name().namespace();
        Names own = names.computeIfAbsent(
                tenant, _ -> new Names(namespace, ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet()));
        TableIdentifier built = TableIdentifier.of(namespace, PREFIX + number + "_new");
        TableIdentifier swapped = TableIdentifier.of(namespace, PREFIX + number);
        URI node = nodes.any();
        try {
            errand.change(
                    RequestKind.CREATE,
                    node,
                    tenant,
                    "POST",
                    tenant.route(namespace).to("tables"),
                    create(built));
            own.present().add(built.name());
            errand.change(
                    RequestKind.RENAME,
                    node,
                    tenant,
                    "POST",
                    tenant.prefix().to("tables", "rename"),
                    rename(built, swapped));
            own.present().remove(built.name());
            own.present().add(swapped.name());
            errand.change(RequestKind.DROP, node, tenant, "DELETE", tenant.route(swapped), null);
            own.present().remove(swapped.name());
        } catch (Errand.Missed missed) {
            if (missed.isUnknown()) {
                own.inDoubt().addAll(List.of(built.name(), swapped.name()));
            }
            throw missed;
        }
    }

    /** Lists each tenant's tables, which must be those that its answers left. */
    List<String> problems(PrintWriter progress) {
        List<Map.Entry<Tenant, Names>> tenants = List.copyOf(names.entrySet());
        return Parallel.map(
                        "Checking tenants' names",
                        tenants.size(),
                        Parallel.callers(),
                        progress,
                        at -> problems(tenants.get(at).getKey(), tenants.get(at).getValue()))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> problems(Tenant tenant, Names expected) {
        Set<String> found;
        try {
            found = tenant.tables(expected.namespace())
                    .map(TableIdentifier::name)
                    .filter(name -> name.startsWith(PREFIX))
                    .collect(Collectors.toSet());
        } catch (RequestException unlisted) {
            return List.of(tenant.name() + ": its tables could not be listed: " + unlisted);
        }
        return Sets.difference(Sets.symmetricDifference(found, expected.present()), expected.inDoubt()).stream()
                .map(name -> "%s: the table %s %s"
                        .formatted(tenant.name(), name, found.contains(name) ? "should not exist" : "is missing"))
                .toList();
    }

    private static CreateTableRequest create(TableIdentifier table) {
        return CreateTableRequest.builder()
                .withName(table.name())
                .withSchema(SCHEMA)
                .withPartitionSpec(EventFile.spec(SCHEMA))
                .build();
    }

    private static RenameTableRequest rename(TableIdentifier from, TableIdentifier to) {
        return RenameTableRequest.builder().withSource(from).withDestination(to).build();
    }
}
