package io.tallyhouse.replication;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Unreplicated groups that answer on the caller's thread, on a clock that only the test moves. */
public final class MemoryGroups implements Groups {
    public static final String NODE = "memory";

    /** A shard's commits wait behind each command. Even the largest step of a large commit stays under this. */
    private static final long MOST_KEYS_A_COMMAND = 20_000;

    private static final class Group {
        private final StateMachine machine;
        private MemoryRows rows = new MemoryRows();
        private long index;
        private boolean entryIsOpen;

        Group(StateMachine machine) {
            this.machine = CommandTape.ifAskedFor(machine);
        }
    }

    private final Map<Integer, Group> groups = new ConcurrentHashMap<>();
    private final AtomicLong logTimeMs = new AtomicLong();
    private final AtomicLong wallTimeAheadMs;
    private volatile Level level = Level.NEWEST;
    private volatile long keyBudget = Long.MAX_VALUE;

    /** Starts at the real time, so that keys made from the system clock look fresh. */
    public MemoryGroups() {
        this(Instant.now());
    }

    public MemoryGroups(Instant start) {
        wallTimeAheadMs = new AtomicLong(start.toEpochMilli());
    }

    public MemoryGroups host(int group, StateMachine machine) {
        groups.put(group, new Group(machine));
        return this;
    }

    /** The level at which commands are proposed from now on. A shard that has seen a higher one keeps it. */
    public void setLevel(Level active) {
        level = active;
    }

    /**
     * From now on the test fails if a command or query touches more keys. Tombstones count, but for the first step over
     * each.
     */
    public void setKeyBudget(long keys) {
        keyBudget = keys;
    }

    /** The group has no leader until the result is run. */
    public Runnable lose(int group) {
        Group lost = groups.remove(group);
        return () -> groups.put(group, lost);
    }

    /** Look at them only while no request runs. */
    public MemoryRows rows(int group) {
        return groups.get(group).rows;
    }

    /** Copies a group's rows. Running the result rebuilds the group from that copy, as often as the test likes. */
    public Runnable saveForRebuild(int group) {
        long savedAtMs = logTimeMs.get();
        return saveForRebuild(group, () -> Duration.ofMillis(logTimeMs.get() - savedAtMs));
    }

    public Runnable saveForRebuild(int group, Supplier<Duration> gap) {
        Group target = groups.get(group);
        Runnable restore = saveBackup(group);
        return () -> {
            restore.run();
            target.machine.rebuilt(gap.get(), position(++target.index), target.rows);
        };
    }

    /** What follows a rebuild that nobody answers for. */
    public void suspendAccess(int group) {
        Group target = groups.get(group);
        target.machine.suspendAccess(position(target.index), target.rows);
    }

    /** Copies a group's rows. Running the result puts them back unnoticed, as a backup after a reboot does. */
    public Runnable saveBackup(int group) {
        Group target = groups.get(group);
        MemoryRows saved = copyOf(target.rows);
        return () -> target.rows = copyOf(saved);
    }

    /** The commands that reach the group meanwhile share one log index, as those do that wait for a leader together. */
    public void inOneEntry(int group, Runnable commands) {
        Group target = groups.get(group);
        target.index++;
        target.entryIsOpen = true;
        try {
            commands.run();
        } finally {
            target.entryIsOpen = false;
        }
    }

    /** Moves log time, which starts at zero, and wall time together. */
    public void advance(Duration duration) {
        logTimeMs.addAndGet(duration.toMillis());
    }

    /** Moves wall time alone, as happens while all nodes are down. */
    public void cutPower(Duration duration) {
        wallTimeAheadMs.addAndGet(duration.toMillis());
    }

    public InstantSource clock() {
        return () -> Instant.ofEpochMilli(wallTimeAheadMs.get() + logTimeMs.get());
    }

    @Override
    public Level level() {
        return level;
    }

    /** An exception from the state machine, which would halt a real replica, fails the test. */
    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        Group target = groups.get(group);
        if (target == null) {
            return notHosted(group);
        }
        if (command.size() > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(Failure.TOO_LARGE.because("the command is too large"));
        }
        synchronized (target) {
            try {
                long index = target.entryIsOpen ? target.index : ++target.index;
                return withinBudget(
                        target,
                        Math.min(keyBudget, MOST_KEYS_A_COMMAND),
                        () -> target.machine.apply(command, position(index), target.rows));
            } catch (RuntimeException halt) {
                throw new AssertionError("this command would halt every replica of group " + group, halt);
            }
        }
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        Group target = groups.get(group);
        if (target == null) {
            return notHosted(group);
        }
        synchronized (target) {
            try {
                return withinBudget(
                        target, keyBudget, () -> target.machine.query(query, position(target.index), target.rows));
            } catch (RequestException refusal) {
                return CompletableFuture.failedFuture(refusal);
            } catch (RuntimeException problem) {
                return CompletableFuture.failedFuture(Failure.UNKNOWN.because("the query failed", problem));
            }
        }
    }

    @Override
    public void pause(Duration wait) {
        advance(wait);
    }

    @Override
    public Optional<String> leader(int group) {
        return groups.containsKey(group) ? Optional.of(NODE) : Optional.empty();
    }

    @Override
    public Set<Integer> ledHere() {
        return Set.copyOf(groups.keySet());
    }

    private static CompletableFuture<ByteString> withinBudget(Group group, long budget, Supplier<ByteString> request) {
        long before = group.rows.keysTouched();
        ByteString reply = request.get();
        long touched = group.rows.keysTouched() - before;
        if (touched > budget) {
            throw new AssertionError("a request touched %d keys, and may touch %d".formatted(touched, budget));
        }
        return CompletableFuture.completedFuture(reply);
    }

    private static MemoryRows copyOf(MemoryRows rows) {
        MemoryRows copy = new MemoryRows();
        rows.keys().forEach(key -> copy.put(key, rows.get(key)));
        return copy;
    }

    private LogPosition position(long index) {
        long nowMs = logTimeMs.get();
        return new LogPosition(index, nowMs, wallTimeAheadMs.get() + nowMs);
    }

    private static CompletableFuture<ByteString> notHosted(int group) {
        return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("group " + group + " has no leader"));
    }
}
