package io.tallyhouse.replication.export;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.ExportQuery;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import io.tallyhouse.replication.wire.PageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Compares the rows of a group's replicas while it serves. A command has each of them keep a checkpoint of the same entry,
 * and each then hashes its own.
 */
public record ReplicaDigests(Groups groups, EachReplica replicas) {
    /** About 64 MB, which keeps a call and its checkpoint short. */
    private static final int PAGES_PER_RANGE = 128;

    private static final Duration LEASE = Duration.ofMinutes(2);
    private static final Duration CATCH_UP = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(50);

    /** Reaches a replica whether or not it leads. */
    public interface EachReplica {
        List<String> nodes(int group);

        CompletableFuture<ByteString> ask(String node, int group, ByteString query);
    }

    /**
     * A range of keys as each replica had it at one entry.
     *
     * @param unheard by node, why its replica was not compared
     * @param next where the next range starts. It is empty after the last one, and after one that differs
     */
    public record Range(
            long index, Map<String, ByteString> digests, Map<String, String> unheard, Optional<ExportedRow> next) {
        public boolean agrees() {
            return Set.copyOf(digests.values()).size() <= 1;
        }
    }

    /**
     * Blocks.
     *
     * @param from the default instance, or the {@code next} of the range before
     */
    public Range compare(int group, ExportedRow from) {
        List<String> nodes = replicas.nodes(group);
        if (nodes.isEmpty()) {
            throw Failure.NOT_FOUND.because("the cluster has no group " + group);
        }
        GroupExport export =
                new GroupExport(groups, group, ThreadLocalRandom.current().nextLong());
        long index = export.take(LEASE).getIndex();
        try {
            Comparison comparison = new Comparison(export, index, nodes);
            Optional<ExportedRow> next = Optional.of(from);
            for (int page = 0; page < PAGES_PER_RANGE && next.isPresent(); page++) {
                next = comparison.addPage(next.get());
            }
            return new Range(index, comparison.digests, comparison.unheard, next);
        } finally {
            export.keep(Duration.ZERO);
        }
    }

    static PageDigest digest(ExportedRows page) {
        PageDigest.Builder digest = PageDigest.newBuilder().setDigest(hash(page.toByteString()));
        return (page.hasNext() ? digest.setNext(page.getNext()) : digest).build();
    }

    private static ByteString hash(ByteString bytes) {
        return ByteString.copyFrom(
                Hashing.murmur3_128().hashBytes(bytes.asReadOnlyByteBuffer()).asBytes());
    }

    private final class Comparison {
        final Map<String, ByteString> digests = new TreeMap<>();
        final Map<String, String> unheard = new TreeMap<>();
        private final Stopwatch sinceTaken = Stopwatch.createStarted();
        private final GroupExport export;
        private final long index;

        Comparison(GroupExport export, long index, List<String> nodes) {
            this.export = export;
            this.index = index;
            nodes.forEach(node -> digests.put(node, ByteString.EMPTY));
        }

        /** Returns where the next page starts, unless there is none or the replicas differ. */
        Optional<ExportedRow> addPage(ExportedRow from) {
            Optional<ExportedRow> next = Optional.empty();
            for (var asked :
                    Maps.toMap(digests.keySet(), node -> digestOf(node, from)).entrySet()) {
                String node = asked.getKey();
                try {
                    PageDigest page = onceApplied(node, from, asked.getValue());
                    digests.merge(node, page.getDigest(), (before, added) -> hash(before.concat(added)));
                    next = page.hasNext() ? Optional.of(page.getNext()) : Optional.empty();
                } catch (RequestException failed) {
                    digests.remove(node);
                    unheard.put(node, String.valueOf(failed.getMessage()));
                }
            }
            return Set.copyOf(digests.values()).size() == 1 ? next : Optional.empty();
        }

        /** A follower has no checkpoint until it has applied the entry. */
        private PageDigest onceApplied(String node, ExportedRow from, CompletableFuture<PageDigest> first) {
            for (CompletableFuture<PageDigest> answer = first; ; answer = digestOf(node, from)) {
                try {
                    return Futures.await(answer);
                } catch (RequestException failed) {
                    if (failed.failure() != Failure.EXPIRED
                            || sinceTaken.elapsed().compareTo(CATCH_UP) > 0) {
                        throw failed;
                    }
                    Uninterruptibles.sleepUninterruptibly(POLL);
                }
            }
        }

        /** Release 0.5.0 makes no digests, but gives the page itself, so an upgrade can be checked halfway. */
        private CompletableFuture<PageDigest> digestOf(String node, ExportedRow from) {
            return ask(node, ExportQuery.newBuilder().setDigestFrom(from))
                    .thenApply(answer -> Messages.parse(PageDigest.parser(), answer))
                    .exceptionallyCompose(problem -> problem.getCause() instanceof RequestException refusal
                                    && refusal.failure() == Failure.INVALID
                            ? ask(node, ExportQuery.newBuilder().setRowsFrom(from))
                                    .thenApply(page -> digest(Messages.parse(ExportedRows.parser(), page)))
                            : CompletableFuture.failedFuture(problem));
        }

        private CompletableFuture<ByteString> ask(String node, ExportQuery.Builder question) {
            return replicas.ask(
                    node,
                    export.group(),
                    ExportMessages.address(question.setId(export.id()).setIndex(index)));
        }
    }
}
