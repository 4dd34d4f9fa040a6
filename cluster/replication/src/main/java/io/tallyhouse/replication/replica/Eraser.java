package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.runtime.ErasureTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes deleted values out of the replicas' rows and of directories that were set aside, within the erasure time. It
 * works on one replica at a time. The shared log expires by itself.
 */
record Eraser(
        Collection<Replica> replicas,
        BooleanSupplier isDrained,
        Path logDirectory,
        Path abandoned,
        Duration limit,
        DiskWatch disk,
        Platform platform) {
    private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

    void eraseLater() {
        platform.loop(Groups.ROOT)
                .schedule(
                        () -> platform.disk().execute(this::erase),
                        Comparators.min(LONGEST_PAUSE, limit.dividedBy(12)));
    }

    private void erase() {
        try {
            expireAside(Disk.asideOf(logDirectory), List.copyOf(replicas));
            abandonedGroups().forEach(group -> expireAside(group, List.copyOf(replicas)));
            for (Replica replica : replicas) {
                expireAside(Disk.asideOf(replica.rowsDirectory()), List.of(replica));
                purgeIfDue(replica);
            }
        } finally {
            eraseLater();
        }
    }

    /**
     * A purge erases only what was deleted before a mark, which is set well ahead of it, so that the usual compactions do
     * most of its work. One that met damage or a full disk would stop rows that can still serve, so both are ruled out first.
     */
    private void purgeIfDue(Replica replica) {
        replica.withRows(rows -> {
            long nowMs = platform.wallTimeMs();
            long purgedThroughMs = rows.lastPurgeMs(nowMs);
            if (!ErasureTime.hasPassed(limit.dividedBy(4), purgedThroughMs, nowMs)) {
                return;
            }
            RowStore.Mark mark = rows.markForPurge(nowMs);
            if (ErasureTime.hasPassed(limit.dividedBy(2), purgedThroughMs, nowMs)
                    && disk.hasRoomFor(rows.sizeBytes())) {
                if (rows.needsPurge(mark)) {
                    replica.scrubIfDue(Duration.ZERO);
                }
                if (rows.damage().isEmpty() && !replica.isDamaged()) {
                    rows.purge(mark);
                }
            }
        });
    }

    /** What was set aside may be the last copy of a command, so it stays while any of its groups lacks a replica. */
    private void expireAside(Path aside, List<Replica> owners) {
        if (Files.exists(aside)) {
            var _ = owners.stream()
                    .map(Eraser::isWhole)
                    .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                    .orElseGet(() -> completedFuture(isDrained.getAsBoolean()))
                    .thenAcceptAsync(
                            whole -> {
                                if (whole) {
                                    deleteIfOld(aside);
                                }
                            },
                            platform.disk());
        }
    }

    private List<Path> abandonedGroups() {
        try {
            return Files.exists(abandoned) ? Disk.list(abandoned) : List.of();
        } catch (IOException problem) {
            LOG.warn("Could not list {}, and will try again: {}", abandoned, problem.toString());
            return List.of();
        }
    }

    private static CompletableFuture<Boolean> isWhole(Replica replica) {
        return replica.inSession(session -> {
            Standing own = session.standing();
            return completedFuture(session.raft().flatMap(RaftGroup::leader).isPresent()
                    && !own.getDamaged()
                    && own.getCommitted().getVotersList().contains(own.getSelf())
                    && own.getCommitted().getVotersCount() >= replica.nodes().size());
        });
    }

    /** Its deleted values may have been half the limit old already. A file keeps the time across restarts. */
    private void deleteIfOld(Path aside) {
        Path since = aside.resolve("unneeded-since");
        long nowMs = platform.wallTimeMs();
        try {
            byte[] stored = Files.exists(since) ? Files.readAllBytes(since) : new byte[0];
            if (stored.length != Long.BYTES) {
                Files.write(since, Longs.toByteArray(nowMs));
                LOG.warn("{} will be erased in {}; copy it elsewhere to keep it", aside, limit.dividedBy(3));
            } else if (ErasureTime.hasPassed(limit.dividedBy(3), Longs.fromByteArray(stored), nowMs)) {
                Disk.deleteTree(aside);
            }
        } catch (IOException problem) {
            LOG.warn("Could not erase {}, and will try again: {}", aside, problem.toString());
        }
    }
}
