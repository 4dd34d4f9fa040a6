package io.tallyhouse.replication;

/**
 * Where and when a command or query runs. All three are the same on every replica for a command, and never decrease
 * from one command to the next. A query gets the last applied index and the leader's present estimate of the times,
 * which a failover may take back: only a command can prove that a deadline has passed.
 *
 * @param logTimeMs advances only by a leader's monotonic clock, so never faster than real time; leases use it
 * @param wallTimeMs for timestamps that users see; checked against the other replicas' clocks
 */
public record LogPosition(long index, long logTimeMs, long wallTimeMs) {}
