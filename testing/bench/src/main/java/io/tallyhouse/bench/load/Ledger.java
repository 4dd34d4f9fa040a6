package io.tallyhouse.bench.load;

import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.client.http.RestJson;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What became of each commit of a plan. One thread at a time writes a commit's slots. */
public final class Ledger {
    private static final long UNKNOWN = -1;
    private static final long FORGOTTEN = -2;
    private static final int KEY_TOO_OLD = 410;
    private static final String SNAPSHOT_FIELD = "snapshot-id";

    private final long[] snapshotIds;
    private final LongAdder acknowledged = new LongAdder();
    private final Map<String, Trouble> troubles = new ConcurrentHashMap<>();

    /** One kind of miss. */
    public record Trouble(long count, String example) {
        public Trouble plus(Trouble other) {
            return new Trouble(count + other.count, example);
        }
    }

    public Ledger(int commits) {
        snapshotIds = new long[commits];
    }

    public void acknowledge(int commit, long snapshotId) {
        snapshotIds[commit] = snapshotId;
        acknowledged.increment();
    }

    public long acknowledged() {
        return acknowledged.sum();
    }

    /** 0 for a commit that was refused, or never sent. */
    public long snapshotId(int commit) {
        return snapshotIds[commit];
    }

    public boolean isUnknown(int commit) {
        return snapshotIds[commit] == UNKNOWN;
    }

    /** For a commit of unknown outcome that will not be resent. */
    public void giveUp(int commit) {
        snapshotIds[commit] = FORGOTTEN;
    }

    /** Its outcome is unknown for good: it was given up, or its request key had expired when it was resent. */
    public boolean isForgotten(int commit) {
        return snapshotIds[commit] == FORGOTTEN;
    }

    public Map<String, Trouble> troubles() {
        return new TreeMap<>(troubles);
    }

    /** A refusal of a resend does not tell what became of the commit. */
    void record(int commit, Reply reply) {
        if (reply.isSuccess()) {
            acknowledge(
                    commit, RestJson.read(reply.body()).required(SNAPSHOT_FIELD).asLong());
        } else if (reply.isUnknown()) {
            snapshotIds[commit] = UNKNOWN;
        } else if (reply.status() == KEY_TOO_OLD && isUnknown(commit)) {
            snapshotIds[commit] = FORGOTTEN;
        }
    }

    void countMiss(String step, Reply reply) {
        troubles.merge(step + ": " + reply.kind(), new Trouble(1, reply.text()), Trouble::plus);
    }
}
