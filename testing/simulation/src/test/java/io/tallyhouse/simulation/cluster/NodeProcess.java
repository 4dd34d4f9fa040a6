package io.tallyhouse.simulation.cluster;

import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** One run of a node's program: its threads, as tasks that the world runs after random delays, and its clocks. */
final class NodeProcess implements Platform {
    private final World world;
    private final SimulatedMachine machine;
    private final Chance chance;
    private final long nanoOffset;
    private final SerialThread loop;
    private final SerialThread logWriter;
    private final SerialThread io;
    private final Map<CompletableFuture<?>, Runnable> onDeath = new LinkedHashMap<>();
    private long pausedUntilNanos;
    private long diskStalledUntilNanos;
    private long diskDelayNanos;
    private boolean alive = true;

    NodeProcess(World world, SimulatedMachine machine) {
        this.world = world;
        this.machine = machine;
        this.chance = world.chance();
        this.nanoOffset = chance.anyLong() >> 2;
        this.loop = new SerialThread(this::wakeNanos);
        this.logWriter = new SerialThread(this::diskNanos);
        this.io = new SerialThread(this::wakeNanos);
    }

    String id() {
        return machine.id();
    }

    boolean isAlive() {
        return alive;
    }

    boolean mayHaveDamage() {
        return machine.mayHaveDamage();
    }

    void die() {
        alive = false;
        List.copyOf(onDeath.values()).forEach(Runnable::run);
    }

    /** Runs {@code task} if this process dies before {@code reply} is complete. */
    void ifKilledBefore(CompletableFuture<?> reply, Runnable task) {
        onDeath.put(reply, task);
        reply.whenComplete((_, _) -> onDeath.remove(reply));
    }

    void pause(long nanos) {
        pausedUntilNanos = world.nowNanos() + nanos;
    }

    void slowDisk(long nanos) {
        diskDelayNanos = nanos;
    }

    void slowDown(long nanos) {
        long stepNanos = chance.nanos(30, 500);
        if (chance.oneIn(2)) {
            slowDisk(stepNanos);
            world.after(nanos, () -> slowDisk(0));
        } else {
            for (long atNanos = 0; atNanos < nanos; atNanos += stepNanos) {
                world.after(atNanos, () -> pause(stepNanos * 9 / 10));
            }
        }
    }

    void stallDisk(long nanos) {
        diskStalledUntilNanos = world.nowNanos() + nanos;
    }

    /** The thread that takes messages from the network. */
    Loop io() {
        return io;
    }

    @Override
    public Loop loop(int group) {
        return loop;
    }

    @Override
    public Executor logWriter() {
        return logWriter;
    }

    @Override
    public Executor disk() {
        return task -> runAfter(diskNanos(), task);
    }

    @Override
    public Executor appliers() {
        return queries();
    }

    @Override
    public Executor backgroundAppliers() {
        return queries();
    }

    @Override
    public Executor queries() {
        return task -> runAfter(wakeNanos(), task);
    }

    @Override
    public long nanoTime() {
        return nanoOffset + world.nowNanos();
    }

    @Override
    public long wallTimeMs() {
        return machine.wallTimeMs();
    }

    /** Disks are rolled back block by block. */
    @Override
    public long identityOf(Path file) {
        return 1;
    }

    @Override
    public long randomLong() {
        return chance.anyLong();
    }

    @Override
    public void close() {}

    private long wakeNanos() {
        return chance.oneIn(500) ? chance.nanos(1, 100) : chance.below(50_000);
    }

    private long diskNanos() {
        return Math.max(0, diskStalledUntilNanos - world.nowNanos())
                + diskDelayNanos
                + chance.nanos(0.1, chance.oneIn(30) ? 200 : 4);
    }

    private boolean isPaused() {
        return world.nowNanos() < pausedUntilNanos;
    }

    private void runAfter(long delayNanos, Runnable task) {
        world.after(delayNanos, () -> {
            if (alive && isPaused()) {
                runAfter(pausedUntilNanos - world.nowNanos() + chance.nanos(0.01, 50), task);
            } else if (alive) {
                run(task);
            }
        });
    }

    /** A process can die inside a task, whose remains then fail and do no harm. */
    void run(Runnable task) {
        machine.logs().running(this);
        try {
            task.run();
        } catch (RuntimeException | Error problem) {
            if (alive) {
                throw problem;
            }
        }
    }

    private final class SerialThread implements Loop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final LongSupplier delayNanos;

        SerialThread(LongSupplier delayNanos) {
            this.delayNanos = delayNanos;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                runAfter(delayNanos.getAsLong(), this::runFirst);
            }
        }

        @Override
        public void schedule(Runnable task, Duration delay) {
            world.after(delay.toNanos(), () -> {
                tasks.add(task);
                if (tasks.size() == 1 && isPaused()) {
                    runAfter(0, this::runFirst);
                } else if (tasks.size() == 1 && alive) {
                    run(this::runFirst);
                }
            });
        }

        private void runFirst() {
            tasks.element().run();
            tasks.remove();
            if (!tasks.isEmpty()) {
                runAfter(delayNanos.getAsLong(), this::runFirst);
            }
        }
    }
}
