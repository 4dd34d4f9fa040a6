package io.tallyhouse.membership;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MoreCollectors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.membership.placement.CommandRates;
import io.tallyhouse.membership.placement.Conditions;
import io.tallyhouse.membership.placement.Controller;
import io.tallyhouse.membership.placement.LeaderBalancer;
import io.tallyhouse.membership.placement.Planner;
import io.tallyhouse.membership.placement.Reconciler;
import io.tallyhouse.membership.root.MapKeeper;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.RootMachine;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the cluster: it follows the map, hosts its replicas, and takes its turn at rebalancing. */
public final class ClusterService implements Cluster, Gate, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterService.class);
    private static final Duration ROUND = Duration.ofMillis(500);
    private static final Duration SLOW_ROUND = Duration.ofSeconds(1);

    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("cluster").factory());
    private final Liveness liveness = new Liveness();
    private final Headroom headroom = new Headroom();
    private final CommandRates rates = new CommandRates();
    private final String self;
    private final MapKeeper keeper;
    private final Root root;
    private final Reconciler reconciler;
    private final Conditions conditions;
    private final Survey survey;
    private final Slowness slowness;
    private volatile Roster roster = Roster.of(Topology.NONE);
    private volatile Optional<LocalParts> parts = Optional.empty();

    private ClusterService(
            MapKeeper keeper,
            Transport transport,
            Groups groups,
            Replicas replicas,
            IntFunction<StateMachine> shardMachines,
            Settings settings) {
        this.self = transport.self();
        this.keeper = keeper;
        this.slowness = new Slowness(self, liveness);
        this.root = new Root(groups, keeper, new Gossip(transport, keeper, liveness, threads));
        this.reconciler = new Reconciler(
                self,
                replicas,
                group -> group == Groups.ROOT ? new RootMachine() : rates.counting(group, shardMachines.apply(group)));
        this.conditions = new Conditions(liveness, settings.get(ClusterSettings.REPLACE_AFTER));
        this.survey = new Survey(transport, replicas, liveness, new Planner(conditions));
    }

    /**
     * Returns at once if {@code home} has a map that names this node and cannot mislead it. Otherwise it waits for one,
     * founding the cluster if told to. The map lacks this node if it has been removed.
     *
     * @param configured this node and all the other founders, or any members, at their present addresses
     */
    public static ClusterService start(
            ClusterHome home,
            List<ClusterNode> configured,
            Transport transport,
            Groups groups,
            Replicas replicas,
            IntFunction<StateMachine> shardMachines,
            Settings settings)
            throws IOException, InterruptedException {
        MapKeeper keeper = new MapKeeper(home);
        ClusterService service = new ClusterService(keeper, transport, groups, replicas, shardMachines, settings);
        try {
            service.root.gossip().serve(service::vouch, service::ownStoppages, service::ownFigures);
            new Joining(service.self, configured, home, service.root, service.reconciler, settings).await();
            service.run(configured.stream()
                    .filter(node -> node.id().equals(service.self))
                    .collect(MoreCollectors.onlyElement()));
            return service;
        } catch (InterruptedException | RuntimeException problem) {
            service.close();
            throw problem;
        }
    }

    /** Until this is called, and once its result is closed, the node tells the others that it is not fit. */
    public Closeable attach(LocalParts local) {
        parts = Optional.of(local);
        return () -> parts = Optional.empty();
    }

    @Override
    public Level level() {
        return keeper.topology().level();
    }

    @Override
    public ClusterMap map() {
        return keeper.map();
    }

    @Override
    public void watch(Consumer<ClusterMap> listener) {
        keeper.watch(listener);
    }

    @Override
    public Set<String> slowNodes() {
        return liveness.slow();
    }

    @Override
    public boolean isStrained(String node) {
        return liveness.isUp(node) && !liveness.of(node).getSpare();
    }

    /** Whether this node's disk fails or hangs on a newer map, so that it acts on an old one. */
    public boolean cannotSaveMap() {
        return keeper.cannotSave();
    }

    @Override
    public ShardSplits splits() {
        return keeper.topology().splits();
    }

    public MappedSplits splitting() {
        return new MappedSplits(root, conditions, survey.replicas());
    }

    /** Asks the root group, and so fails while that is down. */
    public ClusterMap latestMap() {
        return root.latest().toMap();
    }

    @Override
    public ClusterIdentity identity() {
        return keeper.topology().identity();
    }

    public boolean wasRemoved(String node) {
        return keeper.topology().removed().containsKey(node);
    }

    /** It counts this node's own move at once, though the root group may not have heard of it yet. */
    public Roster roster() {
        return roster;
    }

    @Override
    public List<ClusterNode> confirmedNodes() {
        return roster.confirmed();
    }

    public ClusterUpgrade upgrade() {
        return new LevelRaiser(root);
    }

    /** No row or file of the cluster is of a higher level, even if this node's map is behind. */
    public Level preparedLevel() {
        return keeper.preparedLevel();
    }

    public ClusterAdmin admin() {
        return new Membership(
                root, conditions, new ClusterRebuilder(keeper, survey.replicas(), this::localParts), Optional.empty());
    }

    /** Asks every group's leader at once, and blocks until each has answered or timed out. */
    public ClusterReport status() {
        return survey.of(keeper.topology(), this::stoppedAnywhere, root.gossip());
    }

    /** Why parts are stopped and what to do, by what every node that answers knows. Blocks. */
    public List<String> stoppedAnywhere() {
        return Stoppages.explain(root.gossip().fetchStoppages());
    }

    /** The same for the parts on this node, unless only the root is stopped, which no request needs. It never blocks. */
    public List<String> stoppedForRequests() {
        List<Stoppage> own = ownStoppages();
        return own.stream().allMatch(stoppage -> stoppage.part().equals(PartNames.ROOT))
                ? List.of()
                : Stoppages.explain(own);
    }

    public List<Stoppage> ownStoppages() {
        return Stream.concat(
                        survey.replicas().stoppages().stream(),
                        parts.stream().flatMap(local -> local.storeStoppages().stream()))
                .toList();
    }

    /** Passes an operator's word for this node's disk to the store and to each replica. */
    public void vouch() {
        reconciler.vouch(localParts()::vouch);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Map<String, Double> ownFigures() {
        return parts.map(LocalParts::figures).orElse(Map.of());
    }

    private LocalParts localParts() {
        return parts.orElseThrow(() -> Failure.UNAVAILABLE.because(self + " is starting"));
    }

    private void run(ClusterNode configured) {
        Set<Role> roles = map().node(self).orElse(configured).roles();
        if (!roles.equals(configured.roles())) {
            throw new IllegalArgumentException("node %s cannot change its roles, which are %s".formatted(self, roles));
        }
        watch(_ -> roster = Roster.of(announced(keeper.topology(), configured)));
        watch(_ -> reconciler.follow(
                keeper.topology().groups(),
                keeper.topology().openShards(),
                keeper.topology().established()));
        LeaderBalancer leaders = new LeaderBalancer(self, root.groups(), survey.replicas(), rates::latest, liveness);
        repeat(ROUND, () -> {
            beat();
            leaders.resignIfSlow(keeper.topology().groups());
        });
        repeat(ROUND, this::learnIdentity);
        repeat(ROUND, new Controller(root, survey.replicas(), survey.planner())::runRound);
        repeat(SLOW_ROUND, () -> leaders.runRound(keeper.topology().groups()));
        repeat(SLOW_ROUND, reconciler::retireUnwanted);
        repeat(
                SLOW_ROUND,
                new LostShards(root, reconciler, split -> localParts().countsOn(split))::settle);
        StoppageLog log = new StoppageLog();
        repeat(SLOW_ROUND, () -> log.runRound(Stoppages.explain(ownStoppages())));
        repeat(SLOW_ROUND, () -> announce(configured));
    }

    private void learnIdentity() {
        if (keeper.awaitsIdentity()) {
            root.latest();
        }
    }

    private void beat() {
        ClusterMap map = map();
        List<String> members = Lists.transform(map.nodes(), ClusterNode::id);
        liveness.listened(ROUND, map.nodes());
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setMapVersion(map.version())
                .setSlow(slowNodes().contains(self))
                .setReturning(true)
                .putAllCommandsPerSecond(rates.advance(ROUND, root.groups().ledHere(), liveness::commandsPerSecond));
        parts.ifPresent(local -> heartbeat
                .setFit(local.isFit())
                .setFull(local.isFull())
                .setReturning(local.isReturning())
                .setWork(local.work())
                .putAllLatenessUs(Maps.transformValues(local.lateness(), TimeUnit.MICROSECONDS::convert))
                .putAllCompletePlacementGroups(local.completePlacementGroups())
                .addAllAwaitedHolders(local.awaitedHolders()));
        heartbeat.setSpare(headroom.isShownBy(heartbeat.getLatenessUsMap()));
        // The verdict takes in this round's probes, and goes out with them.
        if (members.contains(self)) {
            liveness.hear(self, heartbeat.build());
            liveness.amend(self, heartbeat.setSlow(slowness.judge(ROUND)).build());
        }
        Heartbeat judged = heartbeat.build();
        for (String node : members) {
            if (!node.equals(self)) {
                var _ = root.gossip().beat(node, judged);
            }
        }
    }

    /** Tells the root group this node's addresses and zone, if it has them wrong or unconfirmed. */
    private void announce(ClusterNode configured) {
        Topology known = keeper.topology();
        if (!announced(known, configured).equals(known)) {
            root.change(latest -> announced(latest, configured));
        }
    }

    private Topology announced(Topology topology, ClusterNode configured) {
        return topology.node(self)
                .map(known -> topology.announcedBy(configured.in(known.state()).inPool(known.pool())))
                .orElse(topology);
    }

    private void repeat(Duration pause, Runnable round) {
        threads.execute(() -> {
            while (!threads.isShutdown()) {
                try {
                    round.run();
                } catch (RequestException unavailable) {
                    LOG.debug("Trying again next round: {}", unavailable.getMessage());
                } catch (RuntimeException problem) {
                    if (!threads.isShutdown()) {
                        LOG.warn("A round of cluster upkeep failed", problem);
                    }
                }
                Uninterruptibles.sleepUninterruptibly(pause);
            }
        });
    }
}
