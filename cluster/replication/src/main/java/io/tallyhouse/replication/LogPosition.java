package io.tallyhouse.replication;

/**
 * Where and when a command or query runs. All fields are the same on every replica for a command, and only wall time can
 * decrease from one command to the next. A query gets the last applied index and the leader's present estimate of the
 * times, which a failover may take back: only a command can prove that a deadline has passed.
 *
 * @param logTimeMs advances only by a leader's monotonic clock, so never faster than real time; leases use it
 * @param wallTimeMs for timestamps that users see; checked against the other replicas' clocks. It goes back only to undo
 *     a jump that a group of one has made
 * @param sureWallMs wall time will never be below it, so it decides whatever cannot be undone
 * @param peakWallMs wall time has never been above it
 */
public record LogPosition(long index, long logTimeMs, long wallTimeMs, long sureWallMs, long peakWallMs) {
    public LogPosition(long index, long logTimeMs, long wallTimeMs) {
        this(index, logTimeMs, wallTimeMs, wallTimeMs, wallTimeMs);
    }
}
