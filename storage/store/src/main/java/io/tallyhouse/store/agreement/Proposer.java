package io.tallyhouse.store.agreement;

import com.google.common.collect.Lists;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.Concurrently;
import io.tallyhouse.store.CopyReader;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.Uploader;
import io.tallyhouse.store.format.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Changes keys by rounds of Paxos, one register a key, until each change has taken effect. */
public final class Proposer {
    /** Bounds the memory and the message that one round's small objects take. */
    private static final int COPIES_PER_ROUND = 16;

    private static final int MERGED_ROUNDS_AT_ONCE = 8;

    private final Supplier<Placement> placements;
    private final Peers peers;
    private final BallotClock ballots;
    private final Duration timeout;
    private final CopyReader reader;
    private final Uploader uploader;

    Proposer(
            Supplier<Placement> placements,
            Peers peers,
            BallotClock ballots,
            Duration timeout,
            CopyReader reader,
            Uploader uploader) {
        this.placements = placements;
        this.peers = peers;
        this.ballots = ballots;
        this.timeout = timeout;
        this.reader = reader;
        this.uploader = uploader;
    }

    /** The keys must differ. After a failure, any of the changes may still take effect. */
    public void apply(List<KeyChange> changes) {
        Placement placement = placements.get();
        placement.inBatches(changes, KeyChange::key, (holders, batch) -> {
            try {
                runRounds(placement, holders, batch);
            } finally {
                batch.forEach(change -> change.swapCopy(null).ifPresent(uploader::discard));
            }
        });
    }

    /**
     * The same for changes that bring no bytes. Their first round takes two calls to each node, where few of them may
     * have the same three holders. A node then answers for all of its keys or none, so any later rounds go separately.
     */
    public void applyAcrossGroups(List<KeyChange> changes) {
        Concurrently.forEach(
                Lists.partition(changes, Placement.BATCH_KEYS),
                MERGED_ROUNDS_AT_ONCE,
                batch -> apply(runMerged(batch)));
    }

    /** Returns the changes that are left. */
    private List<KeyChange> runMerged(List<KeyChange> changes) {
        Placement placement = placements.get();
        Map<Holders, List<KeyChange>> byHolders =
                changes.stream().collect(Collectors.groupingBy(change -> placement.holders(change.key())));
        if (byHolders.size() == 1) {
            return changes;
        }
        MergedCalls calls = new MergedCalls(peers);
        long ballot = ballots.next();
        Deadline deadline = new Deadline(timeout);
        List<PaxosRound> rounds = new ArrayList<>();
        byHolders.forEach((holders, batch) -> rounds.add(new PaxosRound(calls, holders, batch, ballot, deadline)));
        rounds.forEach(PaxosRound::prepare);
        calls.send();
        rounds.forEach(PaxosRound::propose);
        calls.send();
        return rounds.stream().flatMap(round -> round.conclude().stream()).toList();
    }

    private void runRounds(Placement placement, Holders holders, List<KeyChange> changes) {
        Deadline deadline = new Deadline(timeout);
        Set<KeyChange> copiedFor = new HashSet<>();
        for (List<KeyChange> open = changes; !open.isEmpty(); ) {
            if (placements.get().version() != placement.version()) {
                apply(open);
                return;
            }
            PaxosRound round = new PaxosRound(peers::call, holders, open, ballots.next(), deadline);
            round.prepare();
            round.propose();
            List<KeyChange> left = round.conclude();
            if (left.isEmpty()) {
                return;
            }
            boolean progressed = left.size() < open.size();
            RequestException obstacle = round.obstacle();
            for (Map.Entry<KeyChange, Write> lacking : round.lackingBytes(COPIES_PER_ROUND)) {
                try {
                    copy(lacking.getKey(), lacking.getValue(), holders);
                    progressed |= copiedFor.add(lacking.getKey());
                } catch (RequestException unreadable) {
                    obstacle = unreadable;
                }
            }
            if (progressed) {
                deadline.renew();
            } else {
                deadline.pauseOrThrow(obstacle);
            }
            open = left;
        }
    }

    private void copy(KeyChange change, Write write, Holders holders) {
        StagedBytes staged =
                uploader.stageToComplete(change.key(), ObjectStream.whole(change.key(), write, reader::fetch), holders);
        change.swapCopy(staged).ifPresent(uploader::discard);
    }
}
