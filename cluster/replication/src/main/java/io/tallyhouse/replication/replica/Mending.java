package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches sound rows for a replica whose own are damaged. The replica keeps its rows, log and votes meanwhile, since it
 * may be the last to hold a command, and even a peer that is far behind will do. Use it on the group's loop.
 */
final class Mending {
    private final Replica replica;
    private final GroupContext context;
    private final Copier copier;
    private int copies;
    private boolean ended;
    private boolean hopeful = true;

    Mending(Replica replica, GroupContext context, Copier copier) {
        this.replica = replica;
        this.context = context;
        this.copier = copier;
    }

    void round() {
        if (ended) {
            return;
        }
        Probe probe = context.probe().setHoldFrom(copier.holdFrom()).build();
        var _ = Probes.ask(context.transport(), replica.peers(Standing.getDefaultInstance()), probe)
                .thenAccept(answers -> context.loop().execute(() -> {
                    if (!ended) {
                        context.loop().schedule(this::round, ReplicaSession.RUNNING_ROUND);
                        heard(answers);
                    }
                }));
    }

    /** False if the last round found no peer with sound rows that the log continues. */
    boolean isHopeful() {
        return hopeful;
    }

    /** Completes when it no longer touches the disk. */
    CompletableFuture<?> end() {
        ended = true;
        return copier.cancel();
    }

    /** The sources take turns, since one may be damaged and not know it yet. */
    private void heard(List<Standing> answers) {
        long generation = new Hearing(answers).highestGeneration();
        List<Standing> sources = answers.stream()
                .filter(answer -> answer.getGeneration() == generation && canMendFrom(answer))
                .sorted(Comparator.comparingLong(Standing::getCommitIndex).reversed())
                .toList();
        hopeful = !sources.isEmpty();
        if (hopeful) {
            if (copier.start(sources.get(copies % sources.size()).getSelf().getNode(), _ -> replica.installMended())) {
                copies++;
            }
        } else if (!answers.isEmpty()) {
            replica.abandonIfUnopenable();
        }
    }

    private boolean canMendFrom(Standing peer) {
        GroupLog log = context.log();
        long index = peer.getCommitIndex();
        return !peer.getDamaged()
                && (!peer.getOutdated() || replica.isChosenOnceSound())
                && MemberPlan.everyone(peer.getEffective()).anyMatch(context.self()::equals)
                && (index >= log.state().getFlushedIndex() || StoredReplica.canReplayFrom(log, index));
    }
}
