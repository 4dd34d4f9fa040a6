package io.tallyhouse.torture.fault;

import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Measured;
import io.tallyhouse.torture.history.HistoryEvent.Metric;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Looks after the cluster as its operator would, and does only what the manual tells one to. */
record Operator(List<Machine> machines, Machine damageable, Monitor monitor, History history) implements AutoCloseable {
    void awaitRedundancy() throws IOException, InterruptedException {
        monitor.awaitRedundancy(() -> {
            reviveTheDead();
            for (Machine machine : machines) {
                if (monitor.hasHaltedReplica(machine.url())) {
                    restartHalted(machine);
                }
            }
            return machines.stream().map(Machine::url).toList();
        });
    }

    void recordMetrics() throws InterruptedException {
        for (Machine machine : machines) {
            for (Metric metric : Metric.values()) {
                long beginUs = history.nowUs();
                double value = monitor.metric(machine.url(), metric.name().toLowerCase(Locale.ROOT));
                history.add(new Measured(history.since(beginUs), machine.id(), metric, (long) value));
            }
        }
    }

    /** Call only when every node should be up. */
    void reviveTheDead() throws IOException {
        for (Machine machine : machines) {
            if (!machine.isUp()) {
                history.unexpected(machine + " died by itself");
                machine.start();
            }
        }
    }

    @Override
    public void close() {
        monitor.close();
    }

    /** A replica that meets damaged rows halts until its node is restarted. */
    private void restartHalted(Machine machine) throws IOException {
        if (!machine.equals(damageable)) {
            history.unexpected(machine + " halted a replica, though its disk was never damaged");
        }
        machine.stop();
        machine.start();
    }
}
