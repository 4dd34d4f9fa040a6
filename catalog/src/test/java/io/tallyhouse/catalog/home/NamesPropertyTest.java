package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.home.NameModel.Change;
import io.tallyhouse.catalog.home.NameModel.Create;
import io.tallyhouse.catalog.home.NameModel.CreateNamespace;
import io.tallyhouse.catalog.home.NameModel.Drop;
import io.tallyhouse.catalog.home.NameModel.DropNamespace;
import io.tallyhouse.catalog.home.NameModel.Holder;
import io.tallyhouse.catalog.home.NameModel.Rename;
import io.tallyhouse.catalog.machine.home.HomeKeys;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random changes, whose commands are refused, lost, delayed and cut short, against a plain model. What has taken effect
 * is read from the table shards, so that looking settles nothing.
 */
class NamesPropertyTest {
    private static final List<List<String>> NAMESPACES =
            List.of(MemoryHome.NAMESPACE, List.of("ns", "in"), List.of("b"));
    private static final List<String> NAMES = List.of("x", "y", "z");
    private static final int STEPS = 400;

    private final class Request {
        final int number = requests.size();
        final Optional<RequestKey> key = random.nextInt(4) == 0 ? MemoryHome.NO_KEY : MemoryHome.key("k" + number);
        final Change change = draw(number);
        TableId staged;
        boolean applied;
        /** The refusal that its sender was given, which is final. */
        Optional<Failure> refusal = Optional.empty();
        /** Those that were right when one of its commands could have arrived; the key may have kept one. */
        final Set<Optional<Failure>> earlierRefusals = new HashSet<>();
    }

    /** @param disowned its sender was told that the attempt changed nothing */
    private record Late(Request request, Runnable delivery, boolean disowned) {}

    private final MemoryHome cluster = new MemoryHome(3);
    private final Map<TableId, Holder> issued = new HashMap<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<Late> late = new ArrayList<>();
    private NameModel model = new NameModel(Set.of(MemoryHome.NAMESPACE), Map.of());
    private Random random;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerAgreesWithTheModel(int seed) {
        random = new Random(seed);
        // The key of the request that made the tenant goes first.
        cluster.sweepAfter(Duration.ofHours(2));
        long rowsAtStart = cluster.homeRows();
        for (int step = 0; step < STEPS; step++) {
            int dice = random.nextInt(20);
            if (dice < 4 && !late.isEmpty()) {
                deliver(late.remove(late.size() - 1 - random.nextInt(Math.min(3, late.size()))));
            } else if (dice < 7 && !requests.isEmpty()) {
                resend(requests.get(requests.size() - 1 - random.nextInt(Math.min(6, requests.size()))));
            } else if (dice == 7) {
                cluster.sweepAfter(Duration.ofMillis(random.nextInt(3000)));
                assertThat(actual()).isEqualTo(model);
            } else if (dice < 10) {
                checkReads();
            } else {
                Request request = new Request();
                requests.add(request);
                attempt(request);
            }
        }
        late.forEach(this::deliver);
        for (int round = 0; round < 3; round++) {
            cluster.sweepAfter(Duration.ofHours(1));
        }

        List<AuditEntry> acts = cluster.home
                .auditLog()
                .list(cluster.tenant, AuditEntry.Log.DDL, 1, Page.MAX_ITEMS)
                .items();
        assertThat(acts.stream()
                                .filter(act -> act.getAction().startsWith("create-"))
                                .count()
                        - acts.stream()
                                .filter(act -> act.getAction().startsWith("drop-"))
                                .count())
                .as("the audit log has each create and drop once, whatever was lost or resent")
                .isEqualTo(model.namespaces().size() - 1 + model.holders().size());
        long dropped = acts.stream()
                .filter(act -> Set.of("drop-table", "drop-view").contains(act.getAction()))
                .count();
        long notedAsLiving = model.holders().entrySet().stream()
                .map(holder -> cluster.names
                        .find(cluster.tenant, holder.getValue().kind(), holder.getKey())
                        .orElseThrow())
                .map(table -> HomeKeys.livingTable(table.tenant(), table.serial()))
                .filter(key -> cluster.groups.rows(cluster.tenant.homeShard()).get(key) != null)
                .count();
        long horizonAndItsChore = dropped == 0 ? 0 : 2;
        assertThat(cluster.homeRows() - rowsAtStart - acts.size() - dropped - notedAsLiving - horizonAndItsChore)
                .as("rows left once the sweeper alone has finished")
                .isEqualTo(model.namespaces().size() - 1 + model.holders().size());
        checkReads();
        assertThat(requests.stream().filter(request -> request.applied)).hasSizeGreaterThan(10);
    }

    private void resend(Request request) {
        if (request.key.isPresent()) {
            attempt(request);
        }
    }

    private void attempt(Request request) {
        Optional<Failure> failure = Optional.empty();
        try {
            stageIfDue(request);
            cluster.network.during(this::drawFault, () -> send(request));
        } catch (RequestException refusal) {
            failure = Optional.of(refusal.failure());
        } catch (FaultyGroups.Crash crash) {
            failure = Optional.of(Failure.UNKNOWN);
        }
        boolean unknown = failure.equals(Optional.of(Failure.UNKNOWN));
        boolean disowned = failure.isPresent() && !unknown;
        cluster.network.delayed.forEach(delivery -> late.add(new Late(request, delivery, disowned)));
        cluster.network.delayed.clear();
        if (!unknown && !failure.equals(Optional.of(Failure.UNAVAILABLE))) {
            checkAnswer(request, failure);
        }
        account(request, disowned);
        assertThat(request.applied || failure.isPresent())
                .as("acknowledged, so applied")
                .isTrue();
    }

    private void checkAnswer(Request request, Optional<Failure> answer) {
        if (request.applied || request.refusal.isPresent()) {
            assertThat(answer).as("the first answer to %s", request.change).isEqualTo(request.refusal);
        } else if (!request.earlierRefusals.contains(answer)) {
            assertThat(answer).as("%s in %s", request.change, model).isEqualTo(model.refusal(request.change));
        }
        // Staging has no key, so its refusal binds nothing.
        if (!(request.change instanceof Create create && create.staged() && request.staged == null)) {
            request.refusal = answer;
        }
    }

    private void deliver(Late message) {
        message.delivery().run();
        account(message.request(), message.disowned());
    }

    /** Whatever has just changed must be this request taking effect, legally and for the first time. */
    private void account(Request request, boolean disowned) {
        model.refusal(request.change).ifPresent(refusal -> request.earlierRefusals.add(Optional.of(refusal)));
        NameModel actual = actual();
        if (!actual.equals(model)) {
            assertThat(disowned || request.refusal.isPresent())
                    .as("a refused %s took effect", request.change)
                    .isFalse();
            assertThat(request.applied)
                    .as("%s took effect twice", request.change)
                    .isFalse();
            request.applied = true;
            model = model.after(request.change);
            assertThat(actual).isEqualTo(model);
        }
    }

    private NameModel actual() {
        Map<TableName, Holder> holders = new HashMap<>();
        issued.forEach((table, holder) -> cluster.tables
                .lifecycle()
                .naming(table)
                .name()
                .ifPresent(name -> assertThat(holders.put(name, holder))
                        .as("two tables named %s", name)
                        .isNull()));
        Set<List<String>> namespaces = new HashSet<>();
        addNamespaces(List.of(), namespaces);
        return new NameModel(namespaces, holders);
    }

    private void addNamespaces(List<String> parent, Set<List<String>> all) {
        for (String level : cluster.home
                .namespaces()
                .list(cluster.tenant, parent, Set.of(), "", 10)
                .items()) {
            List<String> child =
                    Stream.concat(parent.stream(), Stream.of(level)).toList();
            all.add(child);
            addNamespaces(child, all);
        }
    }

    private void checkReads() {
        for (Kind kind : Kind.values()) {
            TableName name = drawName();
            assertThat(cluster.names.find(cluster.tenant, kind, name).map(issued::get))
                    .isEqualTo(Optional.ofNullable(model.holders().get(name)).filter(holder -> holder.kind() == kind));
            model.namespaces()
                    .forEach(namespace -> assertThat(cluster.names
                                    .list(cluster.tenant, kind, namespace, Set.of(), "", 10)
                                    .items())
                            .isEqualTo(model.list(kind, namespace)));
        }
    }

    private void stageIfDue(Request request) {
        if (request.change instanceof Create create && create.staged() && request.staged == null) {
            request.staged = cluster.names.stage(
                    cluster.tenant, create.name(), table -> define(table, create), Optional.empty());
        }
    }

    private void send(Request request) {
        TenantAccount tenant = cluster.tenant;
        switch (request.change) {
            case CreateNamespace(List<String> levels) ->
                cluster.home.namespaces().create(tenant, levels, Map.of(), request.key);
            case DropNamespace(List<String> levels) -> cluster.home.namespaces().drop(tenant, levels, request.key);
            case Create create
            when create.staged() -> cluster.names.publish(tenant, request.staged, create.name(), request.key);
            case Create create -> {
                TableId table = cluster.names.create(
                        tenant, create.holder().kind(), create.name(), id -> define(id, create), request.key);
                assertThat(issued.get(table)).isEqualTo(create.holder());
            }
            case Rename(Kind kind, TableName from, TableName to) ->
                cluster.names.rename(tenant, kind, from, to, request.key);
            case Drop(Kind kind, TableName name) -> cluster.names.drop(tenant, kind, name, request.key);
        }
    }

    private DefinitionChange define(TableId table, Create create) {
        assertThat(issued.put(table, create.holder())).as("an id issued twice").isNull();
        return MemoryHome.definition(1);
    }

    private Fault drawFault() {
        return switch (random.nextInt(20)) {
            case 0 -> Fault.REFUSE;
            case 1 -> Fault.LOSE_REPLY;
            case 2 -> Fault.CRASH;
            case 3, 4 -> Fault.DELAY;
            default -> Fault.NONE;
        };
    }

    private Change draw(int request) {
        Kind kind = random.nextInt(5) == 0 ? Kind.VIEW : Kind.TABLE;
        return switch (random.nextInt(10)) {
            case 0 -> new CreateNamespace(drawNamespace());
            case 1 -> random.nextBoolean() ? new DropNamespace(drawNamespace()) : new CreateNamespace(drawNamespace());
            case 2, 3, 4 ->
                new Create(new Holder(kind, request), drawName(), kind == Kind.TABLE && random.nextInt(3) == 0);
            case 5, 6, 7 -> new Rename(kind, drawName(), drawName());
            default -> new Drop(kind, drawName());
        };
    }

    private List<String> drawNamespace() {
        return NAMESPACES.get(random.nextInt(NAMESPACES.size()));
    }

    private TableName drawName() {
        return TableName.newBuilder()
                .addAllNamespace(drawNamespace())
                .setName(NAMES.get(random.nextInt(NAMES.size())))
                .build();
    }
}
