package io.tallyhouse.client.http;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call. A silent attempt is joined by another, not given up: a request that is merely slow then
 * still finishes, and the silence allowed can be short. A brief call is joined once more, and early: as soon as its
 * node answers nothing at all, and without allowing for its work.
 *
 * <p>The silence allowed doubles, so a call that finds no node well can spend seconds on one that has lost its power.
 * Meanwhile it revisits the nodes that have turned it away, since one of those is likelier to serve first.
 */
final class Attempts {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Answer(
            int attempt,
            URI node,
            @Nullable HttpResponse<byte[]> reply,
            @Nullable Throwable error) {}

    private final Nodes nodes;
    private final HttpClient http;
    private final List<URI> urls;
    private final Exchange exchange;
    private final long startNanos = System.nanoTime();
    private final long totalNanos;
    private final long briefNanos;
    private final long firstSilenceNanos;
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final Map<Integer, Thread> open = new HashMap<>();
    /** Those that have refused an attempt or failed, and have had none since, in that order. */
    private final SequencedSet<URI> turnedAwayBy = new LinkedHashSet<>();

    private int begun;
    /** The last attempt that was no revisit. */
    private int latest;

    private URI node;
    private long silenceNanos;
    private long backoffNanos = FIRST_BACKOFF_NANOS;
    private long sentNanos;
    private long nextSendNanos;
    private long nextRevisitNanos;
    private long successesAtSend;
    private boolean mayJoinEarly;
    private boolean anEndedOneMayHaveApplied;
    private String trouble = "";
    /** A refusal that says nothing of the other attempts. It is the answer once none of them can have been applied. */
    private @Nullable RequestException unsettled;

    Attempts(Nodes nodes, HttpClient http, List<URI> urls, Exchange exchange, Timeouts timeouts) {
        this.nodes = nodes;
        this.http = http;
        this.urls = urls;
        this.exchange = exchange;
        Timeouts allowed = timeouts.plus(exchange.work());
        this.totalNanos = allowed.total().toNanos();
        this.firstSilenceNanos = allowed.failover().toNanos();
        this.silenceNanos = firstSilenceNanos;
        this.briefNanos = timeouts.failover().toNanos();
        this.node = nodes.first(urls, exchange.preferred());
        this.mayJoinEarly = exchange.brief() && urls.size() > 1;
    }

    HttpResponse<byte[]> run() {
        try {
            send();
            while (true) {
                long waitNanos = Longs.min(nextSendNanos, revisitDueNanos(), totalNanos) - elapsedNanos();
                Answer answer = answers.poll(Math.min(waitNanos, patienceNanos()), TimeUnit.NANOSECONDS);
                HttpResponse<byte[]> success = answer == null ? null : judge(answer);
                if (success != null) {
                    return success;
                }
                sendIfDue();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw giveUp("interrupted");
        } finally {
            open.values().forEach(Thread::interrupt);
        }
    }

    private long patienceNanos() {
        return mayJoinEarly && unsettled == null && open.containsKey(latest)
                ? Math.min(nodes.pulse(node).patienceNanos(System.nanoTime()), sentNanos + briefNanos - elapsedNanos())
                : Long.MAX_VALUE;
    }

    private void joinEarly() {
        mayJoinEarly = false;
        if (nodes.pulse(node).patienceNanos(System.nanoTime()) <= 0) {
            nodes.fellSilent(node);
        }
        URI next = nodes.after(urls, node);
        // If all are silent, the pause is most likely this program's own.
        if (!next.equals(node) && nodes.anyIsWell(urls)) {
            trouble = node + " does not answer";
            node = next;
            send();
        }
    }

    private long revisitDueNanos() {
        return unsettled == null
                        && exchange.resend() != Resend.NEVER
                        && open.containsKey(latest)
                        && !turnedAwayBy.isEmpty()
                ? nextRevisitNanos
                : Long.MAX_VALUE;
    }

    /** Each follows an attempt that has ended, so revisits do not pile up on a slow node. */
    private void revisit() {
        nextRevisitNanos = elapsedNanos() + firstSilenceNanos;
        if (!nodes.isWell(node)) {
            begin(nodes.after(List.copyOf(turnedAwayBy), turnedAwayBy.getLast()));
        }
    }

    private void sendIfDue() {
        if (elapsedNanos() < Math.min(nextSendNanos, totalNanos)) {
            if (patienceNanos() <= 0) {
                joinEarly();
            } else if (elapsedNanos() >= revisitDueNanos()) {
                revisit();
            }
            return;
        }
        if (open.containsKey(latest)) {
            // A node that serves other calls is only waiting for this one's leader.
            if (nodes.pulse(node).successes() == successesAtSend) {
                nodes.suspect(node);
            }
            trouble = node + " does not answer";
            mayJoinEarly = false;
            silenceNanos *= 2;
        }
        if (elapsedNanos() >= totalNanos) {
            throw giveUp(trouble);
        }
        node = nodes.after(urls, node);
        send();
    }

    private void send() {
        successesAtSend = nodes.pulse(node).successes();
        latest = begin(node);
        sentNanos = elapsedNanos();
        nextSendNanos = exchange.resend() == Resend.NEVER ? totalNanos : sentNanos + silenceNanos;
        nextRevisitNanos = Math.max(nextRevisitNanos, sentNanos + firstSilenceNanos);
    }

    /** Not {@code sendAsync}, which answers on the common pool: callers in a parallel stream would block all of that. */
    private int begin(URI target) {
        HttpRequest request = exchange.request().apply(target);
        int number = ++begun;
        turnedAwayBy.remove(target);
        Runnable ended = nodes.begin(target);
        Pulse pulse = nodes.pulse(target);
        if (exchange.brief()) {
            pulse.asked(System.nanoTime());
        }
        open.put(number, Thread.startVirtualThread(() -> {
            Answer answer;
            try {
                HttpResponse<byte[]> reply = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
                pulse.answered(System.nanoTime(), reply.statusCode() < 300);
                answer = new Answer(number, target, reply, null);
            } catch (IOException | InterruptedException | RuntimeException failed) {
                answer = new Answer(number, target, null, failed);
            } finally {
                ended.run();
                if (exchange.brief()) {
                    pulse.ended();
                }
            }
            answers.add(answer);
        }));
        return number;
    }

    /** Returns a success, throws a final failure, or sets the time of the next attempt. */
    private @Nullable HttpResponse<byte[]> judge(Answer answer) {
        open.remove(answer.attempt());
        HttpResponse<byte[]> reply = answer.reply();
        if (reply == null) {
            judgeError(answer.node(), Objects.requireNonNull(answer.error()));
        } else if (reply.statusCode() < 300) {
            nodes.heard(answer.node(), reply);
            return reply;
        } else {
            if (Nodes.asksToBeAvoided(reply)) {
                nodes.suspect(answer.node());
            }
            judgeRefusal(exchange.refusal().apply(reply));
        }
        if (anEndedOneMayHaveApplied && exchange.resend() == Resend.NEVER) {
            throw giveUp(trouble);
        }
        long askedNanos = askedNanos(reply);
        turnedAwayBy.add(answer.node());
        nextRevisitNanos = Math.max(nextRevisitNanos, elapsedNanos() + askedNanos);
        if (unsettled != null) {
            awaitOpenAttempts(unsettled);
        } else if (answer.attempt() == latest) {
            backOff(askedNanos);
        }
        return null;
    }

    private void awaitOpenAttempts(RequestException refusal) {
        if (anEndedOneMayHaveApplied) {
            throw giveUp("a resend was refused: " + refusal.getMessage());
        }
        if (open.isEmpty()) {
            throw refusal;
        }
        nextSendNanos = totalNanos;
    }

    private void judgeError(URI failed, Throwable error) {
        nodes.suspect(failed);
        if (Throwables.getCausalChain(error).stream().anyMatch(CertificateException.class::isInstance)) {
            trouble = failed + "'s certificate is not trusted: "
                    + Throwables.getRootCause(error).getMessage();
            return;
        }
        boolean neverSent = Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException);
        anEndedOneMayHaveApplied |= !neverSent;
        trouble = neverSent ? "cannot connect to " + failed : failed + " failed: " + Throwables.getRootCause(error);
    }

    private void judgeRefusal(RequestException refusal) {
        trouble = refusal.getMessage();
        switch (refusal.failure()) {
            case UNAVAILABLE -> {}
            case UNKNOWN -> anEndedOneMayHaveApplied = true;
            default -> {
                if (exchange.resend().isSettledBy(refusal.failure())) {
                    throw refusal;
                }
                unsettled = refusal;
            }
        }
    }

    private long askedNanos(@Nullable HttpResponse<byte[]> reply) {
        // The wait that a slow or stopping node asks for is for itself. Any other will say so if it wants one too.
        Long askedSeconds = reply == null || (Nodes.asksToBeAvoided(reply) && nodes.anyIsWell(urls))
                ? null
                : Longs.tryParse(reply.headers().firstValue("Retry-After").orElse(""));
        return askedSeconds == null ? 0 : TimeUnit.SECONDS.toNanos(Math.clamp(askedSeconds, 0, 86_400));
    }

    private void backOff(long askedNanos) {
        // Random, so that clients which failed together do not return together.
        nextSendNanos =
                elapsedNanos() + askedNanos + ThreadLocalRandom.current().nextLong(backoffNanos);
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        // An attempt with no time left to be answered would only turn a certain refusal into an unknown outcome.
        if (nextSendNanos > totalNanos - Math.min(silenceNanos, totalNanos / 2) && open.isEmpty()) {
            throw giveUp(trouble);
        }
    }

    private boolean isInDoubt() {
        return anEndedOneMayHaveApplied || !open.isEmpty();
    }

    private RequestException giveUp(String cause) {
        return isInDoubt() && exchange.resend() != Resend.FREELY
                ? Failure.UNKNOWN.because("the change may or may not have been applied: " + cause)
                : Failure.UNAVAILABLE.because(cause);
    }

    private long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }
}
