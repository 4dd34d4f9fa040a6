package io.tallyhouse.s3.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the open connections. At the bound, a new one takes the place of the one that has gone longest without a
 * request, so that silent connections cannot keep others out.
 */
final class S3OpenConnections {
    private final int max;
    private final Set<Channel> busy = new HashSet<>();
    private final SequencedSet<Channel> waiting = new LinkedHashSet<>();

    S3OpenConnections(int max) {
        this.max = max;
    }

    /** Closes the longest waiting connection if there are too many; that is the new one if all others are busy. */
    synchronized void opened(Channel channel) {
        waiting.add(channel);
        if (count() > max) {
            var _ = waiting.removeFirst().close();
        }
    }

    synchronized void beganRequest(Channel channel) {
        if (waiting.remove(channel)) {
            busy.add(channel);
        }
    }

    synchronized void endedRequest(Channel channel) {
        if (busy.remove(channel)) {
            waiting.add(channel);
        }
    }

    synchronized void closed(Channel channel) {
        busy.remove(channel);
        waiting.remove(channel);
    }

    synchronized int count() {
        return busy.size() + waiting.size();
    }
}
