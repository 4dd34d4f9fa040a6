package io.tallyhouse.bench.scale;

import com.google.common.base.Stopwatch;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.client.TenantCredentials;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Grows a catalog. The new tables belong to the busy tables' tenants, so their rows lie in among the busy rows. */
public final class Growth {
    private static final Duration BETWEEN_FILES = Duration.ofMinutes(15);

    /** A change of name is half a dozen round trips, each of little work. */
    private static final int CHANGES_FOR_A_CALLER = 8;

    private static final int HISTORIES_FOR_A_CALLER = 2;
    private static final int CALLERS_FOR_A_NODE = 14;

    private record Owner(io.tallyhouse.client.Tenant outside, TenantAccount inside) {}

    private final Target target;
    private final Seeder seeder;
    private final int callers;
    private final List<Owner> owners;
    private final Stopwatch onTables = Stopwatch.createUnstarted();
    private final Stopwatch onDroppedTables = Stopwatch.createUnstarted();
    private int tables;
    private int droppedTables;

    /** Creates tenants until the cluster has at least this many. */
    public Growth(Target target, CatalogPeer peer, int tenants) {
        this.target = target;
        this.seeder = new Seeder(peer);
        // Separate machines need as many requests in flight as they can take, however small this one is.
        this.callers = target.isOwn()
                ? Parallel.callers()
                : CALLERS_FOR_A_NODE * target.urls().size();
        int missing = Math.max(0, tenants - target.credentials().size());
        forEach("Creating more tenants", 0, missing, callers, _ -> target.createTenant());
        List<TenantCredentials> all = target.credentials();
        owners = Parallel.map("Signing in", all.size(), callers, target.progress(), index -> {
            TenantCredentials credentials = all.get(index);
            var outside = target.signIn(credentials);
            outside.createNamespace(Namespace.of(Seeder.NAMESPACE));
            return new Owner(
                    outside,
                    peer.home()
                            .tenants()
                            .authenticate(credentials.clientId(), credentials.clientSecret())
                            .orElseThrow()
                            .tenant());
        });
    }

    public static void seed(Target target, CatalogPeer peer, Size size) throws InterruptedException {
        Growth growth = new Growth(target, peer, size.tenants());
        growth.addTablesUpTo(size.tables());
        growth.addDroppedTablesUpTo(size.droppedTables());
        Census.require(target, size);
    }

    /** What has been seeded so far. */
    public Size size() {
        return new Size(owners.size(), tables, droppedTables);
    }

    public Duration timeOnTables() {
        return onTables.elapsed();
    }

    public Duration timeOnDroppedTables() {
        return onDroppedTables.elapsed();
    }

    public void addTablesUpTo(int total) {
        onTables.start();
        forEach("Seeding tables with their histories", tables, total, HISTORIES_FOR_A_CALLER * callers, index -> {
            Seeder.History history = new Seeder.History(Size.snapshotsOf(index), 1, BETWEEN_FILES);
            seeder.addTable(ownerOf(index).inside(), "t" + index, history);
        });
        tables = Math.max(tables, total);
        onTables.stop();
    }

    public void addDroppedTablesUpTo(int total) {
        onDroppedTables.start();
        forEach(
                "Creating and dropping tables",
                droppedTables,
                total,
                CHANGES_FOR_A_CALLER * callers,
                index -> seeder.addDroppedTable(ownerOf(index).inside(), "dropped" + index));
        droppedTables = Math.max(droppedTables, total);
        onDroppedTables.stop();
    }

    /** The tables seeded so far, as a writer would hold them. */
    Fleet open() {
        return fleet(Parallel.map(
                "Opening seeded tables",
                tables,
                Parallel.callers(),
                target.progress(),
                index -> open(ownerOf(index), "t" + index)));
    }

    /** One more table, which {@link #size} does not count. */
    Fleet.Member addTable(String name, Seeder.History history) {
        seeder.addTable(owners.getFirst().inside(), name, history);
        return open(owners.getFirst(), name);
    }

    static Fleet fleet(List<Fleet.Member> members) {
        return new Fleet(members.stream().map(Fleet.Member::tenant).distinct().toList(), members);
    }

    private static Fleet.Member open(Owner owner, String name) {
        return Fleet.Member.of(owner.outside(), owner.outside().table(TableIdentifier.of(Seeder.NAMESPACE, name)));
    }

    /** A rank whose logarithm is uniform, which is Zipf's law with exponent 1. */
    private Owner ownerOf(int table) {
        return owners.get((int) Math.pow(owners.size() + 1, new SplittableRandom(table).nextDouble()) - 1);
    }

    private void forEach(String what, int from, int to, int atOnce, IntConsumer task) {
        if (to > from) {
            Parallel.forEach(what, to - from, atOnce, target.progress(), index -> task.accept(from + index));
        }
    }
}
