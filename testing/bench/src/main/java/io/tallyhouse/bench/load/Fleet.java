package io.tallyhouse.bench.load;

import com.google.common.collect.Maps;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.TenantRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** A workload's tenants and tables on a cluster. A few tenants own most of the tables. */
public record Fleet(List<Tenant> tenants, List<Member> tables) {
    private static final Namespace NAMESPACE = Namespace.of("events");

    public record Member(Tenant tenant, Table table, int shard, String commitPath) {
        public static Member of(Tenant tenant, Table table) {
            // Fetched now, so that the first upload is like any other.
            table.storage().keys();
            TableIdentifier name = table.name();
            RoutePath commits = RoutePath.ROOT.to(
                    "v1", tenant.name(), "namespaces", name.namespace().toString(), "tables", name.name(), "commits");
            return new Member(
                    tenant, table, TableId.fromUuid(table.uuid()).orElseThrow().shard(), commits.path());
        }
    }

    public static Fleet create(Target target, Workload workload, Map<String, String> tableProperties) {
        return create(target, workload, tableProperties, workload::columnsOf);
    }

    public static Fleet create(
            Target target, Workload workload, Map<String, String> tableProperties, IntUnaryOperator columnsOf) {
        List<Tenant> tenants =
                Parallel.map("Creating tenants", workload.tenants(), Parallel.callers(), target.progress(), _ -> {
                    Tenant tenant = target.takeTenant();
                    tenant.createNamespace(NAMESPACE);
                    return tenant;
                });
        int[] owners = owners(workload);
        return new Fleet(
                tenants,
                Parallel.map(
                        "Creating tables",
                        workload.tables(),
                        Parallel.callers(),
                        target.progress(),
                        index -> createTable(
                                tenants.get(owners[index]),
                                "t" + index,
                                columnsOf.applyAsInt(index),
                                tableProperties)));
    }

    /** The same tables, for a new credential of each tenant that can only read. */
    public Fleet forReaders(Target target) {
        Map<String, Tenant> readers = Maps.uniqueIndex(
                Parallel.map(
                        "Signing readers in",
                        tenants.size(),
                        Parallel.callers(),
                        target.progress(),
                        index -> readerOf(target, tenants.get(index))),
                Tenant::name);
        return new Fleet(
                List.copyOf(readers.values()),
                tables.stream()
                        .map(member -> new Member(
                                Objects.requireNonNull(
                                        readers.get(member.tenant().name())),
                                member.table(),
                                member.shard(),
                                member.commitPath()))
                        .toList());
    }

    private static Tenant readerOf(Target target, Tenant tenant) {
        Tenant reader = target.signIn(tenant.access().create("reader-" + UUID.randomUUID(), TenantRole.READ));
        // Fetched now, so that the first query is like any other.
        reader.token();
        return reader;
    }

    private static Member createTable(Tenant tenant, String name, int columns, Map<String, String> properties) {
        Schema schema = EventFile.schema(columns);
        return Member.of(
                tenant,
                tenant.createTable(TableIdentifier.of(NAMESPACE, name), schema, EventFile.spec(schema), properties));
    }

    /** The busiest tables have the lowest numbers; the last few make sure that each tenant has one. */
    private static int[] owners(Workload workload) {
        SplittableRandom random = new SplittableRandom(~workload.seed());
        Zipf tenants = new Zipf(workload.tenants(), 1);
        int drawn = workload.tables() - workload.tenants();
        return IntStream.range(0, workload.tables())
                .map(table -> table < drawn ? tenants.draw(random) : table - drawn)
                .toArray();
    }
}
