package io.tallyhouse.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Frames waiting for a connection. Whatever has gathered by the time its I/O thread looks leaves in one write. */
final class SendQueue {
    static final long MAX_QUEUED_BYTES = 2L * Transport.MAX_MESSAGE_BYTES;

    private static final int BATCH_BYTES = 256 << 10;
    private static final int HEAP_OVERHEAD_BYTES = 100;

    private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final List<Frame> batch = new ArrayList<>();

    /** Any thread. False if there is no room. */
    boolean offer(Frame frame) {
        if (queuedBytes.addAndGet(cost(frame)) > MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(-cost(frame));
            return false;
        }
        return frames.add(frame);
    }

    /** I/O thread. Stops when the socket backs up, so a slow peer's backlog is never copied into native memory. */
    void drainTo(Channel channel, FrameSigner signer, Predicate<Frame> stillWanted) {
        while (channel.isWritable() && !frames.isEmpty()) {
            int batchBytes = 0;
            for (Frame frame; batchBytes < BATCH_BYTES && (frame = frames.poll()) != null; ) {
                queuedBytes.addAndGet(-cost(frame));
                if (stillWanted.test(frame)) {
                    batch.add(frame);
                    batchBytes += frame.wireBytes() + FrameSigner.ADDED_BYTES;
                }
            }
            ByteBuf bytes = channel.alloc().ioBuffer(batchBytes);
            batch.forEach(frame -> signer.writeSigned(frame, bytes));
            batch.clear();
            var _ = channel.writeAndFlush(bytes);
        }
    }

    private static long cost(Frame frame) {
        return (long) frame.wireBytes() + HEAP_OVERHEAD_BYTES;
    }
}
