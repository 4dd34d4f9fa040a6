package io.tallyhouse.torture.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.catalog.client.shard.SplitMilestone;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Admin.PartRebuild;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.server.config.Members;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes the members, and kills a founder during each move. In the end the founders are alone again, as clients need. */
final class Reshaper implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int LONGEST_PAUSE_MS = 3_000;

    private final LocalCluster cluster;
    private final List<Machine> founders;
    private final Tallyhouse house;
    private final Iterator<SplitMilestone> milestones;

    Reshaper(LocalCluster cluster, List<Machine> founders, long seed) {
        this.milestones = Iterables.skip(
                        Iterables.cycle(SplitMilestone.values()), Math.floorMod(seed, SplitMilestone.values().length))
                .iterator();
        this.cluster = cluster;
        this.founders = founders;
        this.house = Tallyhouse.connect(founders.stream().map(Machine::url).toList());
    }

    void addShard(Random random) throws IOException, InterruptedException {
        int count = status().shards().size() + 1;
        order(admin -> admin.setShardCount(count));
        disturbUntil(random, "a new shard", status -> status.shards().size() == count);
    }

    /** Each call kills at the next milestone. Returns whom, and the last milestone that had been logged by then. */
    String splitShard(Random random) throws IOException, InterruptedException {
        ClusterStatus before = status();
        ClusterStatus.Shard parent =
                Collections.max(before.shards(), Comparator.comparingLong(ClusterStatus.Shard::commandsPerSecond));
        int child = before.shards().size() + 1;
        List<Machine> victims = victimsOfSplit(before, parent, random);
        // Found beforehand, since that takes as long as a step.
        List<ProcessHandle> processes = victims.stream()
                .flatMap(victim -> cluster.process(victim.id()).stream())
                .toList();
        String blow;
        try (SplitWatch watch = new SplitWatch(founders, parent.id(), child)) {
            order(admin -> admin.splitShard(parent.id()));
            watch.await(milestones.next(), PATIENCE);
            processes.forEach(ProcessHandle::destroyForcibly);
            blow = victims + " at " + watch.furthest().orElseThrow();
        }
        victims.forEach(Machine::kill);
        Thread.sleep(random.nextInt(LONGEST_PAUSE_MS));
        for (Machine victim : victims) {
            victim.start();
        }
        awaitEnd(
                "the split of shard " + parent.id(),
                status -> status.shards().size() >= child
                        && !status.shards().get(child - 1).filling());
        return blow;
    }

    /** The root's leader drives the split. The child has no leader yet, so any node stands for that. */
    private List<Machine> victimsOfSplit(ClusterStatus status, ClusterStatus.Shard parent, Random random) {
        List<Machine> victims = switch (random.nextInt(4)) {
            case 0 -> founders;
            case 1 -> named(status.root().leader());
            case 2 -> named(parent.leader());
            default -> List.of();
        };
        return victims.isEmpty() ? List.of(founders.get(random.nextInt(founders.size()))) : victims;
    }

    private List<Machine> named(@Nullable String id) {
        return founders.stream().filter(node -> node.id().equals(id)).toList();
    }

    /** All that the victim holds goes to a visitor, and comes back. */
    void drain(Machine victim, Random random) throws IOException, InterruptedException {
        Machine visitor = add(Optional.empty(), random);
        order(admin -> admin.drainNode(victim.id()));
        disturbUntil(
                random,
                "the drain of " + victim,
                status -> status.node(victim.id())
                        .filter(node -> node.state().equals("drained"))
                        .isPresent());
        order(admin -> admin.resumeNode(victim.id()));
        remove(visitor, random);
    }

    /** A visitor dies for good with its share, and another takes its place. */
    void replace(Random random) throws IOException, InterruptedException {
        Machine lost = add(Optional.empty(), random);
        lost.kill();
        remove(add(Optional.of(lost.id()), random), random);
    }

    /** Rebuilds until all is well, as the runbook says, since parts are found to be stopped one after another. */
    void rebuild() throws IOException, InterruptedException {
        List<PartRebuild> rebuilt = new ArrayList<>();
        Instant latest = Instant.now().plus(PATIENCE);
        try (Monitor monitor = new Monitor(cluster.adminToken())) {
            while (rebuilt.isEmpty()
                    || monitor.trouble(Lists.transform(founders, Machine::url)).isPresent()) {
                if (Instant.now().isAfter(latest)) {
                    throw new IOException("the cluster does not serve after the rebuild of " + rebuilt);
                }
                order(admin -> rebuilt.addAll(rebuildIfAllAnswer(admin)));
                Thread.sleep(POLL);
            }
        }
    }

    @Override
    public void close() {
        house.close();
    }

    private static List<PartRebuild> rebuildIfAllAnswer(Admin admin) {
        try {
            List<PartRebuild> plan = admin.planRebuild();
            if (!plan.isEmpty() && plan.stream().allMatch(part -> part.unheard().isEmpty())) {
                // No revocation was lost, so nobody need be suspended.
                admin.rebuild(plan, true);
                return plan;
            }
        } catch (RequestException refused) {
            if (!refused.getMessage().contains("only while most of its nodes run")) {
                throw refused;
            }
        }
        return List.of();
    }

    private Machine add(Optional<String> replaces, Random random) throws IOException, InterruptedException {
        Machine visitor = new Machine(
                cluster, cluster.addNode(node -> order(admin -> admin.addNode(Members.toRequest(node, replaces)))));
        disturbUntil(
                random,
                "the arrival of " + visitor,
                status -> status.node(visitor.id())
                                .filter(node -> node.placementGroups() > 0)
                                .isPresent()
                        && replaces.flatMap(status::node).isEmpty());
        return visitor;
    }

    private void remove(Machine visitor, Random random) throws IOException, InterruptedException {
        order(admin -> admin.removeNode(visitor.id()));
        disturbUntil(
                random,
                "the removal of " + visitor,
                status -> status.node(visitor.id()).isEmpty() && !visitor.isUp());
    }

    private void disturbUntil(Random random, String change, Predicate<ClusterStatus> done)
            throws IOException, InterruptedException {
        Machine bystander = founders.get(random.nextInt(founders.size()));
        Thread.sleep(random.nextInt(LONGEST_PAUSE_MS));
        bystander.kill();
        Thread.sleep(random.nextInt(LONGEST_PAUSE_MS));
        bystander.start();
        awaitEnd(change, done);
    }

    private void awaitEnd(String change, Predicate<ClusterStatus> done) throws IOException, InterruptedException {
        Instant latest = Instant.now().plus(PATIENCE);
        for (ClusterStatus status = status();
                !(status.settled() && status.allHealthy() && done.test(status));
                status = status()) {
            if (Instant.now().isAfter(latest)) {
                throw new IOException(change + " did not end: " + status);
            }
            Thread.sleep(POLL);
        }
    }

    /** After a kill of all nodes, a slow machine may take longer to start one than the client waits. */
    private ClusterStatus status() {
        AtomicReference<ClusterStatus> status = new AtomicReference<>();
        order(admin -> status.set(admin.cluster()));
        return requireNonNull(status.get());
    }

    /** Every order may be given again. */
    private void order(Consumer<Admin> order) {
        for (Instant latest = Instant.now().plus(PATIENCE); ; Uninterruptibles.sleepUninterruptibly(POLL)) {
            try {
                order.accept(admin());
                return;
            } catch (RequestException failed) {
                boolean mayPass = failed.failure() == Failure.UNAVAILABLE || failed.failure() == Failure.UNKNOWN;
                if (!mayPass || Instant.now().isAfter(latest)) {
                    throw failed;
                }
            }
        }
    }

    private Admin admin() {
        return house.admin(cluster.adminToken());
    }
}
