package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.wire.Append;
import io.tallyhouse.replication.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a follower whose next entry has left the heap: from the log on disk, or by telling it to copy the rows. */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final int MAX_ENTRIES = 512;

    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;
    private final Followers followers;
    private final Set<RaftEndpoint> readingFor = ConcurrentHashMap.newKeySet();
    private final AtomicLong unreadableThrough = new AtomicLong();

    CatchUp(GroupContext context, Supplier<RaftNodeImpl> node, Followers followers) {
        this.context = context;
        this.node = node;
        this.followers = followers;
    }

    /** Calls {@code send} at most once, on any thread. If it does not, the feed soon asks again. */
    void nextAppend(RaftEndpoint peer, Consumer<Append.Builder> send) {
        RaftState state = node.get().state();
        FollowerState follower = state.leaderState().getFollowerState(peer);
        GroupLog log = context.log();
        long next = follower.nextIndex();
        long heapStart = state.log().snapshotIndex();
        int previousTerm = log.termBefore(next);
        if ((previousTerm == 0 && next > 1) || log.termAt(next) == 0 || next <= unreadableThrough.get()) {
            long diskStart =
                    log.termAt(heapStart) == 0 ? heapStart : Math.max(log.firstIndex(), unreadableThrough.get());
            // As an append that starts before all entries, it is a heartbeat, and the answer says what is committed.
            Append.Builder notice = Append.newBuilder().setCopyBelow(Math.min(heapStart, diskStart));
            context.loop().schedule(() -> send.accept(notice), RaftTimers.TICK);
            return;
        }
        Append.Builder append = Append.newBuilder()
                .setPrevious(LogPoints.of(previousTerm, next - 1))
                .setCommitIndex(state.commitIndex());
        if (!followers.answers(peer) || (follower.matchIndex() == 0 && next > 1)) {
            send.accept(append);
        } else if (readingFor.add(peer)) {
            log.hold(RaftModels.member(peer).getNode(), next - 1);
            long last = Math.min(heapStart, next + MAX_ENTRIES - 1);
            log.afterSync(() -> context.platform().disk().execute(() -> {
                List<Entry> entries = read(next, last);
                readingFor.remove(peer);
                send.accept(append.addAllEntries(entries));
            }));
        }
    }

    private List<Entry> read(long from, long to) {
        try {
            return context.log().read(from, to, Feed.APPEND_BYTES);
        } catch (IOException | DamagedException problem) {
            LOG.warn(
                    "Group {} cannot read entries {} to {}; a follower will copy the rows",
                    context.group(),
                    from,
                    to,
                    problem);
            unreadableThrough.accumulateAndGet(to, Math::max);
            return List.of();
        }
    }
}
