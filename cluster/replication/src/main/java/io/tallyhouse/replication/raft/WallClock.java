package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.tallyhouse.replication.platform.Platform;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** This node's wall clock, checked against the readings that come with its peers' messages. */
public final class WallClock {
    private static final long TOLERANCE_MS = 1000;

    private final Platform platform;
    /** Each peer's wall time less our monotonic time, which stays usable while the peer is silent. */
    private final Map<String, Long> offsetsMs = new ConcurrentHashMap<>();

    public WallClock(Platform platform) {
        this.platform = platform;
    }

    void heard(String node, long wallTimeMs) {
        offsetsMs.put(node, wallTimeMs - monotonicMs());
    }

    /** Our own time, unless it is far from the median. Of two the earlier wins, since time can never be taken back. */
    long nowMs(Collection<RaftEndpoint> peers) {
        long own = platform.wallTimeMs();
        long monotonicMs = monotonicMs();
        long[] readings = new long[peers.size() + 1];
        int count = 0;
        readings[count++] = own;
        for (RaftEndpoint peer : peers) {
            Long offsetMs = offsetsMs.get(RaftModels.member(peer).getNode());
            if (offsetMs != null) {
                readings[count++] = monotonicMs + offsetMs;
            }
        }
        Arrays.sort(readings, 0, count);
        long median = readings[(count - 1) / 2];
        return Math.abs(own - median) <= TOLERANCE_MS ? own : median;
    }

    private long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(platform.nanoTime());
    }
}
