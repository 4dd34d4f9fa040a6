package io.tallyhouse.http;

import java.time.Duration;

/**
 * What a port allows its clients. A stranger is a connection that has not yet shown valid credentials.
 *
 * @param maxLineBytes the longest request line, which is mostly the URL
 * @param maxConnections how many connections that are no strangers stay open; a quarter as many strangers do too
 * @param idle how long a connection may take to send its next request's head
 * @param stall how long it may take over a body, or over reading a reply
 * @param strangerWait bounds both of those for a stranger
 */
public record PortLimits(int maxLineBytes, int maxConnections, Duration idle, Duration stall, Duration strangerWait) {
    long shortestWaitNanos() {
        return Math.min(strangerWait.toNanos(), Math.min(idle.toNanos(), stall.toNanos()));
    }
}
