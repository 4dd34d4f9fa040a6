package io.tallyhouse.client.http;

import java.time.Duration;

/**
 * Tells a node that has stopped from one that is busy, by how long it answers nothing at all while it owes a brief call.
 * It is allowed twice the longest silence that it has lately kept, so a false alarm makes the next one rarer.
 */
final class Pulse {
    /** Of the failover timeout. Shorter silences are common on any machine. */
    private static final int LEAST_SHARE = 20;

    /** A silence is half forgotten after about 90 answers, which bounds the share of calls that are sent twice. */
    private static final int ANSWERS_REMEMBERED = 128;

    private final long leastNanos;
    private final long mostNanos;
    private long longestSilenceNanos;
    private long silentSinceNanos;
    private int owed;
    private boolean stopped;
    private long successes;

    Pulse(Duration failover) {
        mostNanos = failover.toNanos();
        leastNanos = mostNanos / LEAST_SHARE;
        longestSilenceNanos = mostNanos / 2;
    }

    synchronized void asked(long nowNanos) {
        if (owed++ == 0) {
            silentSinceNanos = nowNanos;
        }
    }

    /** A brief call has been answered, has failed or was given up. */
    synchronized void ended() {
        owed--;
    }

    /** For any reply. Call it before {@link #ended}. */
    synchronized void answered(long nowNanos, boolean succeeded) {
        if (owed > 0) {
            longestSilenceNanos -= longestSilenceNanos / ANSWERS_REMEMBERED;
            longestSilenceNanos = Math.clamp(nowNanos - silentSinceNanos, longestSilenceNanos, mostNanos);
        }
        silentSinceNanos = nowNanos;
        stopped = false;
        successes += succeeded ? 1 : 0;
    }

    /** How much longer the node may be silent. */
    synchronized long patienceNanos(long nowNanos) {
        return stopped ? 0 : allowedNanos() - (owed > 0 ? nowNanos - silentSinceNanos : 0);
    }

    /** Counts the node as stopped until its next answer. False if it already was. */
    synchronized boolean stop() {
        if (stopped) {
            return false;
        }
        longestSilenceNanos = allowedNanos();
        stopped = true;
        return true;
    }

    synchronized boolean isStopped() {
        return stopped;
    }

    synchronized long successes() {
        return successes;
    }

    private long allowedNanos() {
        return Math.clamp(2 * longestSilenceNanos, leastNanos, mostNanos);
    }
}
