package io.tallyhouse.catalog.client.metering;

import io.tallyhouse.model.RequestException;
import java.util.Collection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a step of reporting for several shards side by side, so that one which is down holds up no other. */
final class EachShard {
    private static final Logger LOG = LoggerFactory.getLogger(EachShard.class);

    /** Keeps a report's command to a millisecond or two of its shard's time. */
    static final int TENANTS_PER_COMMAND = 64;

    private EachShard() {}

    /** Returns whether all have succeeded. What fails is left to the next round. */
    static boolean attempt(Collection<Integer> shards, IntConsumer step) {
        AtomicBoolean allDone = new AtomicBoolean(true);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            shards.forEach(shard -> threads.execute(() -> {
                try {
                    step.accept(shard);
                } catch (RequestException later) {
                    allDone.set(false);
                    LOG.debug("Metering must wait for shard {}: {}", shard, later.getMessage());
                } catch (RuntimeException bug) {
                    allDone.set(false);
                    LOG.error("Metering failed at shard {}", shard, bug);
                }
            }));
        }
        return allDone.get();
    }
}
