package io.tallyhouse.membership.placement;

import com.google.common.collect.Maps;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.StateMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Makes this node route to every group, and hold a replica of just those that name it. */
public final class Reconciler {
    private final String self;
    private final Replicas replicas;
    private final IntFunction<StateMachine> machines;
    private final Set<Integer> hosted = new HashSet<>();
    /** The groups that do not name this node, but of which its disk may have rows. */
    private final Set<Integer> unwanted = new HashSet<>();

    /** Of the groups in the last map, by number. */
    private final List<Long> identities = new ArrayList<>();

    private int losses;

    public Reconciler(String self, Replicas replicas, IntFunction<StateMachine> machines) {
        this.self = self;
        this.replicas = replicas;
        this.machines = machines;
    }

    public synchronized void follow(List<Assignment> groups, int openShards, boolean established) {
        for (int group = 0; group < identities.size(); group++) {
            if (group >= groups.size() || groups.get(group).identity() != identities.get(group)) {
                forgetFrom(group);
            }
        }
        for (int group = 0; group < groups.size(); group++) {
            Assignment assignment = groups.get(group);
            // Founding waits for every node in the list, so one that is being replaced must be left out.
            List<String> nodes = group > openShards ? assignment.target() : assignment.everyone();
            boolean first = group == identities.size();
            if (first) {
                identities.add(assignment.identity());
                replicas.identify(group, assignment.identity());
            }
            if (established && group <= openShards) {
                replicas.forbidFounding(group);
            }
            replicas.route(group, nodes);
            if (nodes.contains(self)) {
                unwanted.remove(group);
                if (hosted.add(group)) {
                    replicas.host(group, nodes, machines.apply(group));
                }
            } else if (first || hosted.contains(group)) {
                unwanted.add(group);
            }
        }
    }

    /** It changes whenever the map loses groups. */
    public synchronized int losses() {
        return losses;
    }

    /** The groups that this node's disk has and the map lacks. It waits for the disk. */
    public List<Integer> strays() {
        return replicas.stored().stream().filter(this::isUnmapped).toList();
    }

    /** Sets their rows aside, unless the map has them again or has lost others since. */
    public synchronized void abandon(List<Integer> strays, int asOfLosses) {
        if (losses == asOfLosses) {
            strays.stream().filter(this::isUnmapped).forEach(replicas::abandon);
        }
    }

    /** Rows are deleted only when the group's leader agrees with the map, of which this node's copy may be old. */
    public void retireUnwanted() {
        Map<Integer, CompletableFuture<Optional<Replicas.Status>>> asked;
        synchronized (this) {
            asked = Maps.toMap(unwanted, replicas::status);
        }
        asked.forEach((group, answer) -> Futures.await(answer)
                .filter(status ->
                        !status.voters().contains(self) && !status.learners().contains(self))
                .ifPresent(_ -> retire(group)));
    }

    /**
     * Passes an operator's word for this node's disk to each replica on it; see {@link Replicas#vouch}.
     *
     * @param store passes it to the store, unless a replica refuses it for good
     */
    public void vouch(Runnable store) {
        List<CompletableFuture<Void>> words;
        synchronized (this) {
            words = hosted.stream().map(replicas::vouch).toList();
        }
        for (CompletableFuture<Void> word : words) {
            try {
                Futures.await(word);
            } catch (RequestException failure) {
                if (failure.failure() == Failure.CONFLICT) {
                    throw failure;
                }
            }
        }
        store.run();
        words.forEach(Futures::await);
    }

    private synchronized boolean isUnmapped(int group) {
        return group >= identities.size();
    }

    /** Groups are only ever added at the end, so a map that has lost one has lost all that followed it. */
    private void forgetFrom(int first) {
        losses++;
        while (identities.size() > first) {
            long identity = identities.removeLast();
            int group = identities.size();
            hosted.remove(group);
            unwanted.remove(group);
            // Rows without an identity could not wait for a verdict, since they would pass for the next group's.
            if (identity == 0) {
                replicas.abandon(group);
            } else {
                replicas.forget(group);
            }
        }
    }

    private synchronized void retire(int group) {
        if (unwanted.remove(group)) {
            hosted.remove(group);
            replicas.retire(group);
        }
    }
}
