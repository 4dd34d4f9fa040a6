package io.tallyhouse.replication;

import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Controls which groups this node holds a replica of. Placement decides; replication only carries it out. */
public interface Replicas {
    /**
     * A group as its leader sees it.
     *
     * @param learners those that are out among them
     * @param healthy no member is still a learner, and every voter answers, has all that was committed, and has found
     *     its rows sound
     * @param lagEntries by follower, how many committed entries it is not known to have
     */
    record Status(
            String leader,
            List<String> voters,
            List<String> learners,
            long commitIndex,
            boolean healthy,
            Map<String, Long> lagEntries) {}

    /**
     * Starts this node's replica, from its disk if it has one. With no rows on disk it founds the group only if the
     * other {@code members} confirm that it has no history; otherwise it copies the rows, and joins as a learner:
     * by itself if it replaces this node's lost disk, or else through {@link #changeMembers}. The first of {@code
     * members} is the preferred leader when the replicas start together.
     */
    void host(int group, List<String> members, StateMachine machine);

    /**
     * Says which group has this number, before it is routed or hosted. A map that has lost a group gives its number to
     * another, whose replicas neither hear those of the first nor go on from their rows.
     *
     * @param identity not negative; it is zero for a group of which this is never said
     */
    void identify(int group, long identity);

    /** Stops routing to the group and stops this node's replica, whose disk stays as it is. */
    void forget(int group);

    /** The same, and sets its rows aside, since the cluster no longer has the group. */
    void abandon(int group);

    /** The groups of which this node's disk has anything. It waits for the disk. */
    Set<Integer> stored();

    /** The group is known to have run. If none of its nodes has rows, it stays stopped until it is rebuilt from nothing. */
    void forbidFounding(int group);

    /** Stops this node's replica and deletes its rows. */
    void retire(int group);

    /** Tells routing where a group's replicas are, whether or not one is here. */
    void route(int group, List<String> members);

    /** Adds and catches up the missing nodes, then removes the surplus ones, one change at a time. */
    CompletableFuture<Void> changeMembers(int group, List<String> members);

    /** Asks the leader to hand over to {@code node}, without failing any command. */
    CompletableFuture<Void> transferLeadership(int group, String node);

    /** Empty if no leader that a majority confirms answers. */
    CompletableFuture<Optional<Status>> status(int group);

    /**
     * Lets this node's replica vote without hearing from the voters that are gone. It is an operator's word that this
     * disk is no old copy; if it is, acknowledged commands can be lost. A disk that is known to be old is refused.
     */
    CompletableFuture<Void> vouch(int group);

    /** The groups that this node's replicas have found stopped for some seconds. It does not block. */
    List<Stoppage> stoppages();

    /** What {@link #rebuild} would do now; empty if the group is not stopped. It fails unless most of its nodes answer. */
    CompletableFuture<Optional<RebuildPlan>> planRebuild(int group);

    /**
     * Starts a stopped group again from the best copy that answers, and gives up every command that this copy lacks.
     * The group serves once a second node has copied the rows. Empty if there is no plan.
     *
     * @param accepted a copy that was last written before this is refused
     * @param resume leaves out {@link StateMachine#suspendAccess}
     */
    CompletableFuture<Optional<RebuildPlan>> rebuild(int group, Instant accepted, boolean resume);
}
