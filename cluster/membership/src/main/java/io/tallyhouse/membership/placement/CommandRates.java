package io.tallyhouse.membership.placement;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToDoubleFunction;

/** How many commands each replica here applies a second, averaged over minutes so that a burst moves nothing. */
public final class CommandRates {
    private static final Duration MEMORY = Duration.ofMinutes(2);

    private record Counted(StateMachine machine, LongAdder commands) implements StateMachine {
        @Override
        public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
            commands.increment();
            return machine.apply(command, position, rows);
        }

        @Override
        public ByteString query(ByteString query, LogPosition position, Rows rows) {
            return machine.query(query, position, rows);
        }

        @Override
        public boolean servesReaders(ByteString command) {
            return machine.servesReaders(command);
        }

        @Override
        public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
            machine.rebuilt(gap, position, rows);
        }

        @Override
        public void suspendAccess(LogPosition position, WritableRows rows) {
            machine.suspendAccess(position, rows);
        }
    }

    private final Map<Integer, LongAdder> counts = new ConcurrentHashMap<>();
    private final Map<Integer, Double> latest = new ConcurrentHashMap<>();
    private final Map<Integer, Double> rates = new HashMap<>();

    public StateMachine counting(int group, StateMachine machine) {
        return new Counted(machine, counts.computeIfAbsent(group, _ -> new LongAdder()));
    }

    /** In the last round alone. */
    public double latest(int group) {
        return latest.getOrDefault(group, 0.0);
    }

    /** Call once a {@code round}, from one thread. A new leader goes on from the average that it has heard, since its own replica may be new too. */
    public Map<Integer, Double> advance(Duration round, Set<Integer> led, IntToDoubleFunction heard) {
        double kept = 1 - (double) round.toMillis() / MEMORY.toMillis();
        counts.forEach((group, count) -> {
            double commands = (double) count.sumThenReset();
            latest.put(group, commands * 1000 / round.toMillis());
            double before = rates.getOrDefault(group, heard.applyAsDouble(group));
            rates.put(group, kept * before + commands / MEMORY.toSeconds());
        });
        rates.keySet().retainAll(led);
        return Map.copyOf(rates);
    }
}
