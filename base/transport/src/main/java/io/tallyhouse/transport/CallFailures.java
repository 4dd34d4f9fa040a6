package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** How a call fails without a reply. */
final class CallFailures {
    // On a wheel, setting and cancelling a timeout wakes no thread. Each of its ticks does, also on an idle node.
    private static final Timer TIMEOUTS =
            new HashedWheelTimer(new DefaultThreadFactory("transport-timeouts", true), 50, TimeUnit.MILLISECONDS);

    private CallFailures() {}

    static CompletableFuture<ByteString> replyWithin(Duration timeout, String node) {
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        Timeout timer = TIMEOUTS.newTimeout(
                _ -> reply.completeExceptionally(
                        Failure.UNKNOWN.because("node %s did not answer in %d ms".formatted(node, timeout.toMillis()))),
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
        var _ = reply.whenComplete((_, _) -> timer.cancel());
        return reply;
    }

    static void checkSize(ByteString message) {
        if (message.size() > Transport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of " + message.size() + " bytes is too large");
        }
    }

    static RequestException unreachable(String node) {
        return Failure.UNAVAILABLE.because("node " + node + " is unreachable");
    }

    static RequestException cutOff(String node) {
        return Failure.UNKNOWN.because("the connection to node " + node + " broke before it answered");
    }
}
