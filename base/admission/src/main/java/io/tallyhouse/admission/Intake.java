package io.tallyhouse.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.runtime.scheduler.FairQueue;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where short requests wait, by tenant in turn, while the node's {@link IntakeWindow} is full. In a burst only uploads
 * wait, so that the commits which follow them find a node that is not crowded. On a node that is swamped or congested all do,
 * but uploads cannot keep the others from half of the window. A request is refused only as it arrives, and only if its own tenant has many waiting.
 */
final class Intake {
    static final long BURST_NANOS = 1_000_000_000;

    private static final int CREDIT_REQUESTS = 8;
    /** Long work stands back for a burst, but for no more than this at a time, nor than half of all time. */
    private static final long MOST_STANDING_BACK_NANOS = 160_000_000;

    /** Refusals aim at having this much of the node's work waiting. */
    private static final long AIMED_NANOS = 50_000_000;
    /** They begin only beyond this much, since a refusal costs its client a second. */
    private static final long BEARABLE_NANOS = 500_000_000;
    /** With so few waiting, the cause of the delay is not their number. */
    private static final int LEAST_AIM = 256;

    private static final int WINDOWS_IN_A_WAVE = 2;
    private static final int LEAST_BURST = 2048;
    private static final int LEAST_PER_TENANT = 8;

    /** One request's place. */
    static final class Ticket {
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        private final WorkLine line;
        private final boolean isUpload;
        private long beganNanos;
        private int beganBeside;
        private boolean hasLeft;

        private Ticket(int tenant, Work work) {
            this.line = new WorkLine(tenant, work.name());
            this.isUpload = isUpload(line);
        }
    }

    private final IntakeWindow window;
    private final UploadPace pace = new UploadPace();
    private final FairQueue<WorkLine, Ticket> waiting = new FairQueue<>(CREDIT_REQUESTS);
    private final Multiset<Integer> waitingTenants = HashMultiset.create();
    /** Oldest first, and without those that are stuck. */
    private final SequencedSet<Ticket> underWay = new LinkedHashSet<>();

    private final Multiset<WorkLine> linesUnderWay = HashMultiset.create();
    private final Scheduler scheduler;
    private int uploadsUnderWay;
    /** The tenants of those that are not uploads. */
    private final Multiset<Integer> othersWaiting = HashMultiset.create();
    /** A wave has come. It takes late replies to prove congestion, and by then all of the wave would have begun. */
    private boolean isSwamped;

    private long formedAtNanos;
    /** When the queue was last no longer than refusals would make it. */
    private long shortAtNanos;

    private long tickedAtNanos;
    private long standingBackLeftNanos = MOST_STANDING_BACK_NANOS / 2;
    private volatile boolean isRefusing;

    Intake(Scheduler scheduler, long nowNanos) {
        this.scheduler = scheduler;
        this.window = new IntakeWindow(scheduler.cores(), nowNanos);
        this.shortAtNanos = nowNanos;
        this.tickedAtNanos = nowNanos;
    }

    /** @param endsAWrite such a request has more room, since refusing it would waste the upload before it */
    boolean turnsAway(int tenant, boolean endsAWrite) {
        return isRefusing && sharesWaiting(tenant) >= (endsAWrite ? 2 : 1);
    }

    boolean isRefusing() {
        return isRefusing;
    }

    synchronized Ticket enter(int tenant, Work work, long nowNanos) {
        Ticket ticket = new Ticket(tenant, work);
        if (!ticket.isUpload) {
            pace.sawOther(nowNanos);
        }
        boolean mayWait = ticket.isUpload || (holdsAll() && !(othersWaiting.isEmpty() && othersHaveRoom()));
        if (mayWait && !hasRoomFor(ticket.line)) {
            formedAtNanos = waiting.isEmpty() ? nowNanos : formedAtNanos;
            waiting.add(ticket.line, ticket);
            waitingTenants.add(tenant);
            othersWaiting.add(tenant, ticket.isUpload ? 0 : 1);
        } else {
            begin(ticket, nowNanos);
            ticket.turn.complete(null);
        }
        return ticket;
    }

    void leave(Ticket ticket, boolean wasServed, long nowNanos) {
        after(nowNanos, () -> {
            ticket.hasLeft = true;
            int beside = Math.max(ticket.beganBeside, underWay.size());
            boolean wasStuck = !underWay.contains(ticket);
            end(ticket);
            if (wasServed && ticket.turn.isDone()) {
                window.served(nowNanos - ticket.beganNanos, beside, wasStuck);
            }
        });
    }

    void tick(long nowNanos) {
        after(nowNanos, () -> {
            while (!underWay.isEmpty() && nowNanos - underWay.getFirst().beganNanos > window.stuckNanos()) {
                end(underWay.getFirst());
            }
            long lastedNanos = waiting.isEmpty() ? 0 : nowNanos - formedAtNanos;
            isSwamped = (isSwamped && !othersWaiting.isEmpty())
                    || (underWay.size() - uploadsUnderWay > WINDOWS_IN_A_WAVE * window.size() && window.isSlowing());
            pace.tick(uploadsUnderWay, lastedNanos, nowNanos);
            window.tick(lastedNanos, pace.isHoldingBack() && othersWaiting.isEmpty(), nowNanos);
            shortAtNanos = waiting.size() > aim() ? shortAtNanos : nowNanos;
            isRefusing = isRefusing ? !waiting.isEmpty() : isUnbearable(nowNanos - shortAtNanos > BURST_NANOS);
            countStandingBack(nowNanos);
            waiting.tidy();
        });
    }

    /** It gains at half the clock's rate, and standing back uses it up at the full rate. */
    private void countStandingBack(long nowNanos) {
        long halfNanos = (nowNanos - tickedAtNanos) / 2;
        standingBackLeftNanos = Math.clamp(
                standingBackLeftNanos + (waiting.isEmpty() ? halfNanos : -halfNanos), 0, MOST_STANDING_BACK_NANOS / 2);
        tickedAtNanos = nowNanos;
    }

    /** A burst may be as large as can be served in a second, even if it finds a few of the last one still waiting. */
    private boolean isUnbearable(boolean hasLasted) {
        if (hasLasted) {
            return waiting.size() > Math.max(2.0 * LEAST_AIM, window.endedIn(BEARABLE_NANOS));
        }
        double most = window.endedIn(BURST_NANOS);
        double mostOfOne =
                Math.max(LEAST_BURST, most / waitingTenants.elementSet().size() - underWay.size());
        return waiting.size() > Math.max(LEAST_BURST, most)
                || waitingTenants.entrySet().stream().anyMatch(tenant -> tenant.getCount() > mostOfOne);
    }

    /** A line may always have an equal part of the window, or a few tenants' slow requests could hold all of it. */
    private boolean hasRoomFor(WorkLine line) {
        return (waiting.isEmpty() && hasRoomForWaiter())
                || (isUnderItsPart(line) && addsToNoBacklog(line) && waiting.oldestOf(line) == null);
    }

    /** Each upload comes back as a commit, so a tenant whose commits wait has only one under way. */
    private boolean addsToNoBacklog(WorkLine line) {
        return !(isUpload(line) && othersWaiting.contains(line.tenant()) && linesUnderWay.contains(line));
    }

    private boolean isUnderItsPart(WorkLine line) {
        return linesUnderWay.count(line) < part();
    }

    private int part() {
        return room() / (linesUnderWay.elementSet().size() + 1);
    }

    /** Taking turns alone would hold a line of quick requests to the rate of another's slow ones. */
    private @Nullable Ticket nextAmong(Predicate<WorkLine> lines) {
        Ticket underItsPart = part() > 0 ? waiting.poll(lines.and(this::isUnderItsPart)) : null;
        return underItsPart != null ? underItsPart : waiting.poll(lines);
    }

    /** A long burst of uploads congests a node too, and the commits that end its writes would then queue among them. */
    private boolean othersHaveRoom() {
        return underWay.size() - uploadsUnderWay < room() / 2;
    }

    private static boolean isUpload(WorkLine line) {
        return line.kind().equals(Work.UPLOAD.name());
    }

    private @Nullable Ticket nextWaiter() {
        if (!othersWaiting.isEmpty() && othersHaveRoom()) {
            return nextAmong(line -> !isUpload(line));
        }
        return !waiting.isEmpty() && hasRoomForWaiter() ? nextAmong(this::addsToNoBacklog) : null;
    }

    private boolean holdsAll() {
        return isSwamped || window.isCongested();
    }

    private int room() {
        if (window.isCongested()) {
            return window.size();
        }
        return isSwamped ? WINDOWS_IN_A_WAVE * window.size() : pace.room(window.size());
    }

    private boolean hasRoomForWaiter() {
        return (holdsAll() ? underWay.size() : uploadsUnderWay) < room();
    }

    private synchronized double sharesWaiting(int tenant) {
        double share = aim() / Math.max(1, waitingTenants.elementSet().size());
        return waitingTenants.count(tenant) / Math.max(LEAST_PER_TENANT, share);
    }

    private double aim() {
        return Math.max(LEAST_AIM, window.endedIn(AIMED_NANOS));
    }

    /** Makes a change, and then begins the requests for which there is room. */
    private void after(long nowNanos, Runnable change) {
        List<Ticket> begun = new ArrayList<>();
        synchronized (this) {
            change.run();
            for (Ticket next = nextWaiter(); next != null; next = nextWaiter()) {
                waiting.charge(next.line, 1);
                waitingTenants.remove(next.line.tenant());
                othersWaiting.remove(next.line.tenant(), next.isUpload ? 0 : 1);
                if (!next.hasLeft) {
                    begin(next, nowNanos);
                    begun.add(next);
                }
            }
            scheduler.standBack(!waiting.isEmpty() && standingBackLeftNanos > 0);
        }
        begun.forEach(ticket -> ticket.turn.complete(null));
    }

    private void end(Ticket ticket) {
        if (underWay.remove(ticket)) {
            uploadsUnderWay -= ticket.isUpload ? 1 : 0;
            linesUnderWay.remove(ticket.line);
        }
    }

    private void begin(Ticket ticket, long nowNanos) {
        underWay.add(ticket);
        uploadsUnderWay += ticket.isUpload ? 1 : 0;
        linesUnderWay.add(ticket.line);
        ticket.beganNanos = nowNanos;
        ticket.beganBeside = underWay.size();
    }
}
