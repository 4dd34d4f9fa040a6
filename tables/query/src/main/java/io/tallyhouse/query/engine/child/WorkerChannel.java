package io.tallyhouse.query.engine.child;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The worker, as its child talks to it. */
final class WorkerChannel {
    record Lent(long id, String sql) {}

    private final OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
    private final Map<Long, CompletableFuture<Order>> questions = new ConcurrentHashMap<>();
    private final AtomicLong lastQuestion = new AtomicLong();

    void reply(long orderId, Reply reply) {
        send(Report.newBuilder().setId(orderId).setReply(reply));
    }

    Lent nextBatch(Pass pass) {
        Order answer = ask(Report.newBuilder().setWanted(pass));
        return new Lent(answer.getId(), answer.getBatch());
    }

    Reply fetch(InputRange missing) {
        return ask(Report.newBuilder().setMissing(missing)).getRange();
    }

    void answered(Order answer) {
        Objects.requireNonNull(questions.remove(answer.getId())).complete(answer);
    }

    void giveBack(long batchId) {
        send(Report.newBuilder().setId(batchId).setFinished(true));
    }

    void end(Pass pass) {
        send(Report.newBuilder().setEnded(pass));
    }

    private Order ask(Report.Builder question) {
        long id = lastQuestion.incrementAndGet();
        CompletableFuture<Order> answer = new CompletableFuture<>();
        questions.put(id, answer);
        send(question.setId(id));
        return answer.join();
    }

    private synchronized void send(Report.Builder report) {
        try {
            report.build().writeDelimitedTo(out);
            out.flush();
        } catch (IOException gone) {
            throw new UncheckedIOException(gone);
        }
    }
}
