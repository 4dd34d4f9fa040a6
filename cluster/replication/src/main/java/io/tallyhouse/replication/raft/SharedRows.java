package io.tallyhouse.replication.raft;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.RowChanges;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A busy leader sends its followers the rows that it stores, which spares them the commands. Nothing depends on their
 * arrival, since the log has the commands. See journal/design/shared-rows.md. Thread-safe.
 */
final class SharedRows {
    private static final long MOST_BYTES = 2 << 20;
    private static final Duration EXPECTED_FOR = Duration.ofSeconds(2);

    private final GroupContext context;
    /** By their last entry. */
    private final NavigableMap<Long, RowChanges> received = new TreeMap<>();

    private long bytes;
    private long expectedUntilNanos;

    SharedRows(GroupContext context) {
        this.context = context;
        this.expectedUntilNanos = context.platform().nanoTime();
    }

    /** For a leader's applying thread, after each entry. */
    void storeAndSendIfFull(RowStore rows) {
        if (context.transport().has(Change.SHARED_ROWS)) {
            rows.storeAndShareIfFull()
                    .ifPresent(changes -> send(changes.setGroup(context.group()).build()));
        } else {
            rows.storeIfFull();
        }
    }

    /** A replica that is far behind keeps the earliest, which it will reach first. */
    synchronized void add(RowChanges changes) {
        expectedUntilNanos = context.platform().nanoTime() + EXPECTED_FOR.toNanos();
        if (bytes < MOST_BYTES && received.putIfAbsent(changes.getReached().getIndex(), changes) == null) {
            bytes += changes.getSerializedSize();
        }
    }

    synchronized boolean areExpected() {
        return context.platform().nanoTime() - expectedUntilNanos < 0;
    }

    /** The end of the last run that lies within the committed entries, or zero. */
    synchronized long lastEnd(long committedIndex) {
        Long end = received.floorKey(committedIndex);
        return end == null ? 0 : end;
    }

    /** The first run that reaches this entry. Earlier ones are of no more use. */
    synchronized Optional<RowChanges> reaching(long index) {
        while (!received.isEmpty() && received.firstKey() < index) {
            bytes -= received.pollFirstEntry().getValue().getSerializedSize();
        }
        return Optional.ofNullable(received.firstEntry()).map(Map.Entry::getValue);
    }

    private void send(RowChanges changes) {
        Transport transport = context.transport();
        Members members = changes.getReached().getMembers();
        ByteString message = changes.toByteString();
        for (Member member : Iterables.concat(members.getVotersList(), members.getLearnersList())) {
            if (!member.getNode().equals(transport.self()) && transport.isConnected(member.getNode())) {
                transport.send(member.getNode(), Service.SHARED_ROWS, message);
            }
        }
    }
}
