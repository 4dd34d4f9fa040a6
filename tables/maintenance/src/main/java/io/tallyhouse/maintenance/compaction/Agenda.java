package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.WaitingPartitions;
import io.tallyhouse.model.catalog.WaitingPartitions.Waiting;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The partitions that one turn looks at, and those that it leaves for later. A partition is looked at when it has changed,
 * and once more when it has gone quiet if that would give it work. In between it waits in the shard's list. If that has
 * no room, {@code Head.compacted_through} stays below its last change, so that every turn finds it again.
 */
final class Agenda {
    /** Each turn reads and writes the whole list. This is some 5,000 partitions of a day each. */
    private static final int MAX_LIST_BYTES = 128 << 10;

    private final TouchedPartitions touched;
    private final boolean isBehind;
    private final long headMs;
    private final boolean isListKept;
    private final Map<PartitionId, Waiting> waiting = new LinkedHashMap<>();
    private final Map<PartitionId, Waiting> arrivals = new LinkedHashMap<>();
    private final Set<PartitionId> due = new LinkedHashSet<>();
    private int roomBytes;
    private long through;

    /** @param list empty if the shard cannot keep one */
    Agenda(Job job, TouchedPartitions touched, Optional<WaitingPartitions> list, Duration quietAfter) {
        this.touched = touched;
        this.through = touched.throughSnapshot();
        this.isBehind = through < job.snapshotId();
        this.headMs = job.snapshot().getTimestampMs();
        this.isListKept = list.isPresent();
        this.roomBytes =
                list.map(kept -> MAX_LIST_BYTES - kept.getSerializedSize()).orElse(0);
        long quietSinceMs = job.context().clock().millis() - quietAfter.toMillis();
        for (Waiting each : list.map(WaitingPartitions::getPartitionsList).orElse(List.of())) {
            waiting.put(each.getId(), each);
            arrivals.put(each.getId(), each);
            if (each.getWrittenByMs() <= quietSinceMs) {
                due.add(each.getId());
            }
        }
        due.addAll(touched.lastChange().keySet());
        touched.lastAddition().forEach((id, snapshotId) -> {
            // A time that cannot be stored would be put off by every turn.
            Waiting known = waiting.get(id);
            if (known == null ? roomBytes > 0 : known.getChangedAtSnapshot() < snapshotId) {
                arrivals.put(id, changed(id, snapshotId));
            }
        });
    }

    List<PartitionId> due() {
        return List.copyOf(due);
    }

    /** A time by which the partition's file had arrived, if one is known without asking. */
    OptionalLong arrivedByMs(PartitionId id, FileEntry file) {
        Waiting known = arrivals.get(id);
        return known != null && file.getAddedSnapshot() <= known.getChangedAtSnapshot()
                ? OptionalLong.of(known.getWrittenByMs())
                : OptionalLong.empty();
    }

    void lookedAt(PartitionId id, Outcome outcome) {
        if (outcome == Outcome.SETTLED) {
            waiting.remove(id);
            return;
        }
        Long lastChange = touched.lastChange().get(id);
        if (lastChange == null) {
            // It is quiet, so it stays due.
            return;
        }
        boolean waits = waiting.containsKey(id) || roomBytes > 0;
        if (waits) {
            Waiting entry = arrivals.getOrDefault(id, changed(id, lastChange));
            if (waiting.put(id, entry) == null) {
                roomBytes -= entry.getSerializedSize();
            }
        }
        // With more changes waiting, holding back for a quiet spell would keep them out of sight.
        if (outcome != Outcome.UNSETTLED || !(waits || isBehind)) {
            through = Math.min(through, lastChange - 1);
        }
    }

    long throughSnapshot() {
        return through;
    }

    /** What is left besides the outcomes of this turn's looks. */
    Outcome rest() {
        if (isBehind) {
            return Outcome.UNFINISHED;
        }
        return waiting.isEmpty() ? Outcome.SETTLED : Outcome.UNSETTLED;
    }

    Optional<WaitingPartitions> list() {
        return Optional.of(WaitingPartitions.newBuilder()
                        .addAllPartitions(waiting.values())
                        .build())
                .filter(_ -> isListKept);
    }

    private Waiting changed(PartitionId id, long snapshotId) {
        return Waiting.newBuilder()
                .setId(id)
                .setChangedAtSnapshot(snapshotId)
                .setWrittenByMs(headMs)
                .build();
    }
}
