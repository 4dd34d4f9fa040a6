package io.tallyhouse.store;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Deadline;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.QuorumReader;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Scan;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Lists keys by merging a page from each node's index. */
final class Lister {
    private static final Comparator<ByteString> BYTE_ORDER = ByteString.unsignedLexicographicalComparator();

    /** A page from each of enough nodes, all of which went by this placement. */
    private record Pages(Placement placement, Map<String, Response> byNode) {
        List<String> countedOf(Holders holders) {
            return holders.all().stream()
                    .filter(holders.counted(byNode)::containsKey)
                    .toList();
        }
    }

    private final Coordinator coordinator;
    private final QuorumReader checker;

    Lister(Coordinator coordinator, QuorumReader checker) {
        this.coordinator = coordinator;

        this.checker = checker;
    }

    List<Map.Entry<String, Write>> list(String prefix, String after, int limit) {
        List<Map.Entry<String, Write>> listed = new ArrayList<>();
        Scan.Builder scan = Scan.newBuilder().setPrefix(prefix).setAfter(after);
        // Tombstones take up room in a page, so pages grow until the limit is met.
        for (int rows = rowsFromEach(limit); listed.size() < limit; rows = 2 * scan.getLimit()) {
            Pages pages = scanMajorities(
                    scan.setLimit(Math.min(rows, Placement.BATCH_KEYS)).build());
            // Beyond the first page to end early, a node's silence about a key means nothing.
            Optional<ByteString> horizon = pages.byNode().values().stream()
                    .filter(Response::getMore)
                    .map(page -> page.getKeysBytes(page.getKeysCount() - 1))
                    .min(BYTE_ORDER);
            NavigableMap<ByteString, Map<String, Vote>> votes = votesByKey(pages.byNode());
            resolve(horizon.map(last -> votes.headMap(last, true)).orElse(votes), pages)
                    .forEach((key, write) -> write.ifPresent(found -> listed.add(Map.entry(key, found))));
            if (horizon.isEmpty()) {
                break;
            }
            scan.setAfterBytes(horizon.get());
        }
        return listed.subList(0, Math.min(limit, listed.size()));
    }

    /**
     * Keys are spread by hash, so a node has only its share of a page, and the rows that are merged need not grow with the
     * cluster. The slack is four standard deviations; a node that has more only costs another round.
     */
    private int rowsFromEach(int limit) {
        double expected = limit * coordinator.placement().largestShare();
        return (int) Math.min(limit, expected + 4 * Math.sqrt(expected) + 1);
    }

    private Pages scanMajorities(Scan scan) {
        for (Deadline deadline = new Deadline(coordinator.timeout()); ; ) {
            Placement placement = coordinator.placement();
            Request request = Request.newBuilder()
                    .setEpoch(placement.version())
                    .setScan(scan)
                    .build();
            PeerReplies replies = coordinator.peers().askAll(placement.nodes(), request);
            if (replies.awaitUntil(pages -> placement.isCoveredBy(pages), deadline.remainingNanos())) {
                return new Pages(placement, replies.answers());
            }
            deadline.pauseOrThrow(replies.shortfall());
        }
    }

    private static NavigableMap<ByteString, Map<String, Vote>> votesByKey(Map<String, Response> pages) {
        NavigableMap<ByteString, Map<String, Vote>> votes = new TreeMap<>(BYTE_ORDER);
        pages.forEach((node, page) -> {
            for (int row = 0; row < page.getKeysCount(); row++) {
                votes.computeIfAbsent(page.getKeysBytes(row), _ -> new HashMap<>())
                        .put(node, page.getVotes(row));
            }
        });
        return votes;
    }

    private Map<String, Optional<Write>> resolve(Map<ByteString, Map<String, Vote>> votes, Pages pages) {
        Map<String, Optional<Write>> writes = new LinkedHashMap<>();
        List<String> undecided = new ArrayList<>();
        Map<Holders, List<String>> counted = new HashMap<>();
        votes.forEach((keyBytes, byNode) -> {
            String key = keyBytes.toStringUtf8();
            Holders holders = pages.placement().holders(key);
            Map<String, Vote> cast = Maps.toMap(
                    counted.computeIfAbsent(holders, pages::countedOf),
                    node -> byNode.getOrDefault(node, Vote.getDefaultInstance()));
            VoteTally tally = new VoteTally(cast, holders);
            writes.put(key, tally.write());
            if (!tally.isDecided()) {
                undecided.add(key);
            }
        });
        Iterator<Optional<Write>> decided = checker.decided(undecided).iterator();
        undecided.forEach(key -> writes.put(key, decided.next()));
        return writes;
    }
}
