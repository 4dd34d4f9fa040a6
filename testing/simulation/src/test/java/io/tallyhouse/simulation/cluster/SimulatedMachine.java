package io.tallyhouse.simulation.cluster;

import com.google.common.base.Throwables;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.replication.log.UnreadableLogException;
import io.tallyhouse.simulation.disk.Drive;
import io.tallyhouse.simulation.disk.FileDatabases;
import io.tallyhouse.simulation.world.World;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A machine: a disk, a wall clock, and a process that runs the real replication and the real catalog shards. */
public final class SimulatedMachine {
    private static final long SILENCE_NOTICED_NANOS = Duration.ofSeconds(3).toNanos();

    private final String id;
    private final SimulatedCluster cluster;
    private final World world;
    private final Drive drive;
    private NodeProcess process;
    private Endpoint endpoint;
    private ReplicationService service;
    private long seemsUpUntilNanos;
    private long clockErrorMs;
    private boolean damaged;
    private boolean hasBadSector;
    private boolean starting;

    SimulatedMachine(String id, SimulatedCluster cluster, World world) {
        this.id = id;
        this.cluster = cluster;
        this.world = world;
        this.drive = new Drive(world.chance());
        boot();
        process.die();
    }

    public String id() {
        return id;
    }

    public boolean isUp() {
        return process.isAlive();
    }

    /** Sends a client's request here. It fails as {@code UNKNOWN} if the process dies, or does not answer in time. */
    public <T> CompletableFuture<T> ask(Function<ReplicationService, CompletableFuture<T>> request, Duration timeout) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        NodeProcess asked = process;
        ReplicationService target = service;
        if (!asked.isAlive()) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because(id + " is down"));
        }
        Runnable giveUp = () -> {
            if (!reply.isDone()) {
                reply.completeExceptionally(Failure.UNKNOWN.because(id + " did not answer"));
            }
        };
        world.after(timeout.toNanos(), giveUp);
        asked.ifKilledBefore(reply, giveUp);
        asked.io()
                .execute(() -> request.apply(target).whenComplete((result, problem) -> {
                    if (problem == null) {
                        reply.complete(result);
                    } else {
                        reply.completeExceptionally(problem);
                    }
                }));
        return reply;
    }

    /** A node that cannot open its disk exits, as the real one does. */
    void start() {
        if (isUp()) {
            return;
        }
        world.note("start " + id);
        boot();
        starting = true;
        process.run(() -> {
            try {
                service = ReplicationService.start(
                        drive.mount(process::isAlive).resolve("replicas"),
                        endpoint,
                        cluster.settings(),
                        new CompositeMeterRegistry(),
                        process,
                        new FileDatabases(world.chance()));
            } catch (UncheckedIOException problem) {
                if (!(hasBadSector && problem.getCause() instanceof UnreadableLogException)
                        && !Throwables.getStackTraceAsString(problem).contains("No space left")) {
                    throw problem;
                }
                process.die();
                return;
            }
            starting = false;
            cluster.place(id, service.replicas());
        });
    }

    boolean isStarting() {
        return starting && isUp();
    }

    void kill() {
        world.note("kill " + id);
        process.die();
    }

    /** Nothing tells the peers, whose connections stay up for a while. */
    void losePower() {
        world.note("cut the power of " + id);
        seemsUpUntilNanos = isUp() ? world.nowNanos() + SILENCE_NOTICED_NANOS : 0;
        process.die();
        drive.losePower();
    }

    void damageFile() {
        damaged = true;
        drive.flipBit();
    }

    void setFirstLogSegmentReadable(boolean readable) {
        damaged = true;
        hasBadSector = !readable;
        drive.setReadable("replicas/log/0000000000000000000.log", readable);
    }

    boolean mayHaveDamage() {
        return damaged;
    }

    void followPlacement() {
        if (isUp()) {
            ReplicationService target = service;
            process.io().execute(() -> cluster.place(id, target.replicas()));
        }
    }

    boolean seemsUp() {
        return isUp() || world.nowNanos() < seemsUpUntilNanos;
    }

    Set<Integer> led() {
        return isUp() ? service.groups().ledHere() : Set.of();
    }

    List<Stoppage> stoppages() {
        return isUp() ? service.replicas().stoppages() : List.of();
    }

    void setClockError(long errorMs) {
        world.note("the clock of " + id + " is off by " + errorMs + " ms");
        clockErrorMs = errorMs;
    }

    long wallTimeMs() {
        return world.wallTimeMs() + clockErrorMs;
    }

    Drive drive() {
        return drive;
    }

    NodeProcess process() {
        return process;
    }

    Endpoint endpoint() {
        return endpoint;
    }

    Logs logs() {
        return cluster.logs();
    }

    private void boot() {
        seemsUpUntilNanos = 0;
        process = new NodeProcess(world, this);
        endpoint = new Endpoint(world, cluster.network(), process);
    }
}
