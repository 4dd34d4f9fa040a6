package io.tallyhouse.server;

import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.catalog.client.shard.SplitMilestone;
import io.tallyhouse.membership.MappedSplits;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ShardSplit;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the splits that the cluster map lists, a few at a time, while this node leads the root group. */
final class Splitter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);
    private static final Duration ROUND = Duration.ofMillis(200);
    private static final Duration REST = Duration.ofSeconds(30);

    /** Each keeps one page on its way, so together they take a bounded share of the nodes. */
    private static final int AT_ONCE = 4;

    private final MappedSplits map;
    private final SplitDriver driver;
    private final Set<Integer> driven = ConcurrentHashMap.newKeySet();
    private final Semaphore slots = new Semaphore(AT_ONCE, true);
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("splitter").factory());

    private Splitter(MappedSplits map, SplitDriver driver) {
        this.map = map;
        this.driver = driver;
    }

    static Splitter start(MappedSplits map, SplitDriver driver) {
        Splitter splitter = new Splitter(map, driver);
        splitter.threads.execute(splitter::goRound);
        return splitter;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void goRound() {
        try {
            while (!threads.isShutdown()) {
                for (ShardSplit split : map.toDriveHere()) {
                    if (driven.add(split.getChild())) {
                        threads.execute(() -> driveInTurn(split));
                    }
                }
                Thread.sleep(ROUND);
            }
        } catch (InterruptedException | RejectedExecutionException closed) {
            LOG.debug("Splitting has stopped");
        }
    }

    private void driveInTurn(ShardSplit split) {
        slots.acquireUninterruptibly();
        try {
            drive(split);
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNAVAILABLE || failed.failure() == Failure.UNKNOWN) {
                LOG.debug("The split of shard {} must wait: {}", split.getParent(), failed.getMessage());
            } else {
                restAfter(split, failed);
            }
        } catch (RuntimeException unexpected) {
            restAfter(split, unexpected);
        } finally {
            slots.release();
            driven.remove(split.getChild());
        }
    }

    private static void restAfter(ShardSplit split, RuntimeException problem) {
        LOG.warn("The split of shard {} failed, and will be tried again", split.getParent(), problem);
        LockSupport.parkNanos(REST.toNanos());
    }

    private void drive(ShardSplit split) {
        do {
            if (threads.isShutdown() || !map.toDriveHere().contains(split)) {
                return;
            }
        } while (!driver.advance(split));
        if (split.getStage() == ShardSplit.Stage.COPYING) {
            map.record(split, ShardSplit.Stage.SERVING);
            SplitMilestone.MAPPED.log(split);
        } else if (map.isWhole(split.getChild())) {
            driver.release(split);
            map.record(split, ShardSplit.Stage.DONE);
        }
    }
}
