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
 *
 * <p>Load must not feed on itself. So a call needs one of the client's {@link Places}, its silence counts only from then,
 * and any copy but one that leaves a silent node for a well one comes out of the {@link CopyBudget}.
 */
final class Attempts {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Answer(
            int attempt,
            URI node,
            @Nullable HttpResponse<byte[]> reply,
            @Nullable Throwable error) {}

    private record Open(URI node, Thread thread) {}

    private final Nodes nodes;
    private final Places.Claim place;
    private final HttpClient http;
    private final List<URI> urls;
    private final Exchange exchange;
    private final long startNanos = System.nanoTime();
    private final long totalNanos;
    private final long briefNanos;
    private final long firstSilenceNanos;
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final Map<Integer, Open> open = new HashMap<>();
    /** Those that have refused an attempt or failed, and have had none since, in that order. */
    private final SequencedSet<URI> turnedAwayBy = new LinkedHashSet<>();

    private int begun;
    /** The last attempt that was no revisit. */
    private int latest;

    private URI node;
    private long silenceNanos;
    private long backoffNanos = FIRST_BACKOFF_NANOS;
    private long earlyJoinNanos;
    private long nextSendNanos;
    private long nextRevisitNanos;
    private long successesAtLastLook;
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
        this.node = urls.getFirst();
        this.place = nodes.places().forCall(exchange.isQuick());
        this.mayJoinEarly = exchange.brief() && urls.size() > 1;
    }

    HttpResponse<byte[]> run() {
        try {
            awaitPlace();
            node = nodes.first(urls, exchange.preferred());
            send();
            while (true) {
                long waitNanos = Longs.min(nextSendNanos, revisitDueNanos(), totalNanos) - elapsedNanos();
                Answer answer = answers.poll(Math.min(waitNanos, patienceNanos()), TimeUnit.NANOSECONDS);
                HttpResponse<byte[]> success = answer == null ? null : judge(answer);
                if (success != null) {
                    letLosersFinish();
                    return success;
                }
                if (open.isEmpty()) {
                    place.release();
                }
                sendIfDue();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw giveUp("interrupted");
        } finally {
            open.values().forEach(attempt -> attempt.thread().interrupt());
            place.release();
        }
    }

    /** The last quarter of the time is kept for the answer. Calls sent with none left would all be wasted. */
    private void awaitPlace() throws InterruptedException {
        if (!place.take(totalNanos - totalNanos / 4 - elapsedNanos())) {
            throw giveUp(trouble.isEmpty() ? "this client has more calls waiting than the cluster answers" : trouble);
        }
    }

    /** An interrupt would cost each its connection. A change without a key must not go on behind its caller's back. */
    private void letLosersFinish() {
        if (exchange.isQuick() && exchange.resend() != Resend.REPEATABLE) {
            open.values().forEach(attempt -> nodes.interruptLater(attempt.thread()));
            open.clear();
        }
    }

    private long patienceNanos() {
        if (!mayJoinEarly || unsettled != null || !open.containsKey(latest)) {
            return Long.MAX_VALUE;
        }
        return Math.min(nodes.pulse(node).patienceNanos(System.nanoTime()), earlyJoinNanos - elapsedNanos());
    }

    private void joinEarly() {
        boolean isSilent = nodes.pulse(node).patienceNanos(System.nanoTime()) <= 0;
        if (isSilent) {
            nodes.fellSilent(node);
        } else {
            place.makeWay();
        }
        URI next = nodes.after(urls, node);
        // If all are silent, the pause is most likely this program's own.
        if (next.equals(node) || !nodes.anyIsWell(urls)) {
            mayJoinEarly = false;
        } else if (mayCopyTo(next)) {
            mayJoinEarly = false;
            trouble = node + " does not answer";
            node = next;
            send();
        } else {
            // It still leaves early if its node falls silent.
            mayJoinEarly = !isSilent;
            earlyJoinNanos = elapsedNanos() + briefNanos;
        }
    }

    private boolean mayCopyTo(URI next) {
        if (open.values().stream().anyMatch(attempt -> attempt.node().equals(next))) {
            return nodes.mayAskTwice() && nodes.copies().trySpend();
        }
        return (!nodes.isWell(node) && nodes.isWell(next)) || nodes.copies().trySpend();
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

    private void sendIfDue() throws InterruptedException {
        if (elapsedNanos() < Math.min(nextSendNanos, totalNanos)) {
            if (patienceNanos() <= 0) {
                joinEarly();
            } else if (elapsedNanos() >= revisitDueNanos()) {
                revisit();
            }
            return;
        }
        if (open.containsKey(latest)) {
            joinSlowAttempt();
        } else {
            giveUpIfLate();
            awaitPlace();
            node = nodes.after(urls, node);
            send();
        }
    }

    private void joinSlowAttempt() {
        // A node that serves other calls is only busy, or waiting for this one's leader.
        long successes = nodes.pulse(node).successes();
        if (successes == successesAtLastLook) {
            nodes.suspect(node);
        }
        trouble = node + " does not answer";
        mayJoinEarly = false;
        giveUpIfLate();
        place.makeWay();
        URI next = nodes.after(urls, node);
        if (mayCopyTo(next)) {
            silenceNanos *= 2;
            node = next;
            send();
        } else {
            successesAtLastLook = successes;
            nextSendNanos = elapsedNanos() + briefNanos;
        }
    }

    private void giveUpIfLate() {
        if (elapsedNanos() >= totalNanos) {
            throw giveUp(trouble);
        }
    }

    private void send() {
        successesAtLastLook = nodes.pulse(node).successes();
        latest = begin(node);
        long sentNanos = elapsedNanos();
        earlyJoinNanos = sentNanos + briefNanos;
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
        Thread thread = Thread.startVirtualThread(() -> {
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
        });
        open.put(number, new Open(target, thread));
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
            nodes.copies().earn();
            return reply;
        } else {
            if (Nodes.asksToBeAvoided(reply)) {
                nodes.markAway(answer.node());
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
        if (neverSent) {
            nodes.markAway(failed);
        }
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
