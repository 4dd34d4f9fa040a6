package io.tallyhouse.bench.iceberg;

import io.tallyhouse.bench.load.Verdict;
import java.util.Locale;

/**
 * One contestant's figures at one depth of history.
 *
 * @param snapshotsAtEnd in the first table, which shows whether expiry held the depth
 * @param metadataBytes that table's JSON, which is most of each reply
 */
public record ContestantFigures(
        Contestant contestant,
        int snapshots,
        ClosedLoop.Result result,
        int snapshotsAtEnd,
        int metadataBytes,
        Verdict check) {
    public static final String HEADING =
            "              snapshots  at end  reply KB  commits/s  p50 ms  p99 ms  missed  CPU ms: server client  checked";

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%-13s %,9d %,7d %,9d %,10d %7.1f %7.1f %7d %15.1f %6.1f %8s",
                contestant,
                snapshots,
                snapshotsAtEnd,
                metadataBytes / 1000,
                result.commitsPerSecond(),
                result.commit().p50Ms(),
                result.commit().p99Ms(),
                result.commit().misses(),
                result.serverCpuMicrosPerCommit() / 1e3,
                result.clientCpuMicrosPerCommit() / 1e3,
                check.passed() ? String.format(Locale.ROOT, "%,d", check.acknowledged()) : "FAILED");
    }
}
