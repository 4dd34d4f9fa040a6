package io.tallyhouse.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.cluster.LocalParts;
import io.tallyhouse.node.config.NodeConfig;
import io.tallyhouse.store.StoreService;
import io.tallyhouse.store.StoreSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** What the rest of a node tells the cluster. */
record NodeParts(StoreService store, IntSupplier queries, MeterRegistry metrics, NodeConfig config)
        implements LocalParts {
    /** Of a metric with several tags, the worst is given. */
    private static final List<String> FIGURES = List.of(
            "replication.groups.waiting",
            "replication.rows.bytes",
            "store.objects",
            "store.object.bytes",
            "store.recovering",
            "store.disk.full",
            "store.disk.failing",
            "store.copies.wanted",
            "store.repair.backlog.age.seconds",
            "store.scrub.age.seconds",
            "tallyhouse.backlog.tables",
            "tallyhouse.backlog.age");

    @Override
    public boolean isFit() {
        return store.isCaughtUp()
                && store.isWritable()
                && freeBytes() >= config.settings().get(StoreSettings.RESERVED_BYTES);
    }

    @Override
    public int work() {
        return queries.getAsInt();
    }

    @Override
    public Map<Integer, Long> completePlacementGroups() {
        return store.completeGroups();
    }

    @Override
    public Map<String, Double> figures() {
        Map<String, Double> figures = new HashMap<>();
        figures.put("disk.free.bytes", (double) freeBytes());
        metrics.forEachMeter(meter -> {
            if (meter instanceof Gauge gauge && FIGURES.contains(meter.getId().getName())) {
                figures.merge(meter.getId().getName(), gauge.value(), Math::max);
            }
        });
        figures.values().removeIf(value -> value.isNaN());
        return figures;
    }

    @Override
    public void vouch() {
        store.vouch();
    }

    private long freeBytes() {
        return config.directory().toFile().getUsableSpace();
    }
}
