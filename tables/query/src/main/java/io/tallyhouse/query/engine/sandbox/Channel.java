package io.tallyhouse.query.engine.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.Order;
import io.tallyhouse.query.engine.child.Reply;
import io.tallyhouse.query.engine.child.Report;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pipes to one child. Nothing that comes from it is trusted. */
final class Channel {
    private static final Logger LOG = LoggerFactory.getLogger(Channel.class);
    private static final int MAX_REPORT_BYTES = 64 << 20;
    private static final int MAX_LAST_WORDS_BYTES = 2_000;
    private static final int KILLED = 128 + 9;
    private static final int TERMINATED = 128 + 15;

    private final Process process;
    private final Consumer<Report> questions;
    private final Map<Long, CompletableFuture<Reply>> awaited = new ConcurrentHashMap<>();
    private final AtomicLong lastId = new AtomicLong();
    private final AtomicReference<@Nullable RequestException> end = new AtomicReference<>();

    Channel(Process process, Consumer<Report> questions) {
        this.process = process;
        this.questions = questions;
        // A pipe would hold a virtual thread's carrier.
        Thread.ofPlatform().daemon().name("sql-child-" + process.pid()).start(this::listen);
    }

    CompletableFuture<Reply> ask(Order.Builder order) {
        long id = lastId.incrementAndGet();
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        awaited.put(id, reply);
        send(order.setId(id).build());
        RequestException ended = end.get();
        if (ended != null) {
            reply.completeExceptionally(ended);
        }
        return reply;
    }

    void send(Order order) {
        OutputStream out = process.getOutputStream();
        try {
            // At once, since the message's own method would write a range in pieces of 4 KB.
            int length = order.getSerializedSize();
            byte[] framed = new byte[CodedOutputStream.computeUInt32SizeNoTag(length) + length];
            CodedOutputStream.newInstance(framed).writeMessageNoTag(order);
            synchronized (out) {
                out.write(framed);
                out.flush();
            }
        } catch (IOException gone) {
            LOG.debug("The child is gone, and its listener will say why", gone);
        }
    }

    boolean isOpen() {
        return end.get() == null && process.isAlive();
    }

    /** Every order, now or later, fails with the first reason given. */
    void kill(RequestException reason) {
        end.compareAndSet(null, reason);
        process.toHandle().destroyForcibly();
        awaited.values().forEach(reply -> reply.completeExceptionally(end.get()));
    }

    private void listen() {
        try (InputStream in = process.getInputStream()) {
            for (int first = in.read(); first >= 0; first = in.read()) {
                int length = CodedInputStream.readRawVarint32(first, in);
                if (length < 0 || length > MAX_REPORT_BYTES) {
                    kill(Failure.TOO_LARGE.because("a row of the result, or the statement's plan, takes over 64 MiB"));
                    return;
                }
                byte[] report = new byte[length];
                ByteStreams.readFully(in, report);
                CodedInputStream fields =
                        UnsafeByteOperations.unsafeWrap(report).newCodedInput();
                fields.enableAliasing(true);
                deliver(Report.parseFrom(fields));
            }
        } catch (IOException | RuntimeException broken) {
            LOG.debug("Cannot read from the child", broken);
        }
        kill(whyItEnded());
    }

    private void deliver(Report report) {
        if (!report.hasReply()) {
            questions.accept(report);
            return;
        }
        CompletableFuture<Reply> reply = awaited.remove(report.getId());
        if (reply != null) {
            reply.complete(report.getReply());
        }
    }

    /** A crash would only come again, but a process that someone else ended deserves a rerun. */
    private RequestException whyItEnded() {
        process.toHandle().destroyForcibly();
        int status = process.onExit().join().exitValue();
        if (status == KILLED || status == TERMINATED) {
            return Failure.UNAVAILABLE.because("the process that ran the statement was killed");
        }
        String lastWords;
        try (InputStream errors = process.getErrorStream()) {
            lastWords = new String(errors.readNBytes(MAX_LAST_WORDS_BYTES), UTF_8);
        } catch (IOException unread) {
            lastWords = unread.toString();
        }
        LOG.warn("A SQL process ended with status {}: {}", status, lastWords);
        return Failure.INVALID.because(
                "the process that ran the statement ended with status %d; the worker's log has more".formatted(status));
    }
}
