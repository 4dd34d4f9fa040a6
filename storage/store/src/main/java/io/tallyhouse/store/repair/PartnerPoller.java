package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.runtime.WakingTime;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps asking the partners how they stand, and remembers their answers. */
public final class PartnerPoller {
    public static final Duration PAUSE = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(PartnerPoller.class);
    /** A call that hangs, as one to a machine without power does, is not waited for any longer. */
    private static final long REPEAT_NANOS = 1_000_000_000;
    /** How long an answer stands for the node that gave it. */
    private static final long MEMORY_NANOS = 2 * REPEAT_NANOS;
    /** A longer gap between two calls of the roll is this node's own stall. */
    private static final Duration LONGEST_GAP = PAUSE.multipliedBy(5);
    /** A pause or a cut often ends by itself, and keeping a node out leaves the other two no slack. */
    private static final int PATIENCE_WHILE_CONNECTED = 6;

    /** @param own what this node had synced when it asked, so the answer is from after that */
    record Answer(Report report, DiskState own, long askedNanos, long heardNanos) {}

    private static final class Partner {
        long askedNanos = System.nanoTime();
        boolean awaited;

        @Nullable
        Answer answer;

        boolean wasCurrent;
        long currentNanos = askedNanos;
        boolean absent;
        boolean stranger;
        long disownedRun;
        long heardWakingNanos;
        long currentWakingNanos;

        Partner(long wakingNanos) {
            heardWakingNanos = wakingNanos;
            currentWakingNanos = wakingNanos;
        }

        void heardCurrent(long wakingNanos) {
            wasCurrent = true;
            currentNanos = System.nanoTime();
            currentWakingNanos = wakingNanos;
            absent = false;
        }
    }

    private final long run = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final long absenceNanos;
    private final Map<String, Partner> partners = new HashMap<>();
    /** Answers grow old by the clock, but a partner is silent only for as long as this node was asking. */
    private final WakingTime waking = new WakingTime(LONGEST_GAP, System.nanoTime());

    public PartnerPoller(StoreDisk disk, Coordinator coordinator, Duration absence) {
        this.disk = disk;
        this.coordinator = coordinator;
        this.absenceNanos = absence.toNanos();
    }

    public static Standing standingOf(DiskState state) {
        if (!state.getRecovering()) {
            return Standing.CURRENT;
        }
        return state.getLost() ? Standing.LOST : Standing.DOUBTED;
    }

    /** A question that claims nothing about the node that asks it. */
    public static Request question() {
        return Request.newBuilder().setRollCall(Standing.DOUBTED).build();
    }

    public void callAll() {
        DiskState state = disk.index().state();
        Request request = disk.health().isBad()
                ? question()
                : Request.newBuilder().setRollCall(standingOf(state)).build();
        for (String node : takeDue(state)) {
            long askedNanos = System.nanoTime();
            var _ = coordinator.peers().call(node, request).whenComplete((response, failure) -> {
                if (failure == null) {
                    heard(node, new Answer(response.getReport(), state, askedNanos, System.nanoTime()));
                }
                ended(node);
            });
        }
    }

    /** The caller's own word shows it to be back sooner than its next answer would. */
    public synchronized void calledBy(String node, Standing standing) {
        Partner partner = partners.get(node);
        if (partner != null && !partner.stranger && standing == Standing.CURRENT) {
            partner.heardCurrent(waking.at(System.nanoTime()));
        }
    }

    /** Differs after each restart. */
    public long run() {
        return run;
    }

    /** The node's disk is of another store than this one's, so it counts as silent for the rest of that run. */
    synchronized void disown(String node, long itsRun) {
        Partner partner = partners.get(node);
        if (partner != null) {
            partner.disownedRun = itsRun;
            estrange(node, partner);
        }
    }

    /** Zero if there is none. */
    public synchronized long disownedRunOf(String node) {
        Partner partner = partners.get(node);
        return partner == null ? 0 : partner.disownedRun;
    }

    /** Of the nodes that have answered lately. */
    synchronized Map<String, Answer> answers() {
        Map<String, Answer> recent = new HashMap<>();
        partners.forEach((node, partner) -> {
            Answer answer = partner.answer;
            if (answer != null && System.nanoTime() - answer.heardNanos() < MEMORY_NANOS) {
                recent.put(node, answer);
            }
        });
        return recent;
    }

    public Map<String, Report> reports() {
        return Maps.transformValues(answers(), Answer::report);
    }

    /** For a step that is taken once. It gives the partners that these reports lack time to answer. */
    Map<String, Report> completed(Map<String, Report> first) {
        Map<String, Report> all = new HashMap<>(first);
        long startNanos = System.nanoTime();
        while (!all.keySet().containsAll(coordinator.partners()) && System.nanoTime() - startNanos < MEMORY_NANOS) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
            all.putAll(reports());
        }
        return all;
    }

    /** The partners that have lost data, or have been silent, recovering or without a working disk for too long. */
    synchronized Set<String> absent() {
        return Set.copyOf(Maps.filterValues(partners, partner -> partner.absent).keySet());
    }

    /** Not being absent is too little, since a node that has just started finds nobody absent. */
    synchronized boolean isPresent(String node) {
        Partner partner = partners.get(node);
        return partner != null && partner.wasCurrent && !partner.absent;
    }

    /** Whether the node has had time to answer, and has not. */
    boolean isSilent(String node) {
        return isSilentFor(node, Duration.ZERO);
    }

    /** The same, with at least this much time. */
    public synchronized boolean isSilentFor(String node, Duration least) {
        Partner partner = partners.get(node);
        return partner != null
                && waking.at(System.nanoTime()) - partner.heardWakingNanos >= Math.max(MEMORY_NANOS, least.toNanos());
    }

    /** Whether the node answers, but says that its disk hangs or fails. */
    public boolean hasBadDisk(String node) {
        return reports().getOrDefault(node, Report.getDefaultInstance()).getBadDisk();
    }

    synchronized boolean hasAnsweredSince(String node, long nanos) {
        Partner partner = partners.get(node);
        return partner != null && partner.answer != null && partner.answer.heardNanos() - nanos > 0;
    }

    private synchronized List<String> takeDue(DiskState state) {
        // Founding needs a word from every node, partner or not.
        Set<String> nodes = state.getBlankId() == 0
                ? coordinator.partners()
                : Sets.difference(
                        coordinator.placement().nodes(),
                        Set.of(coordinator.peers().self()));
        partners.keySet().retainAll(nodes);
        long wakingNanos = waking.tick(System.nanoTime());
        List<String> due = new ArrayList<>();
        for (String node : nodes) {
            Partner partner = partners.computeIfAbsent(node, _ -> new Partner(wakingNanos));
            long patience = coordinator.peers().isConnected(node) ? PATIENCE_WHILE_CONNECTED : 1;
            partner.absent |= wakingNanos - partner.currentWakingNanos > patience * absenceNanos;
            if (!partner.awaited || System.nanoTime() - partner.askedNanos > REPEAT_NANOS) {
                partner.awaited = true;
                partner.askedNanos = System.nanoTime();
                due.add(node);
            }
        }
        return due;
    }

    private synchronized void heard(String node, Answer answer) {
        Partner partner = partners.get(node);
        if (partner == null || (partner.answer != null && partner.answer.askedNanos() - answer.askedNanos() > 0)) {
            return;
        }
        if (StoreBootstrap.areOfTwoStores(answer.own(), answer.report())
                || answer.report().getRun() == partner.disownedRun
                || answer.report().getDisownedRun() == run) {
            estrange(node, partner);
            return;
        }
        partner.stranger = false;
        partner.answer = answer;
        partner.heardWakingNanos = waking.at(answer.heardNanos());
        Standing standing = answer.report().getStanding();
        if (standing == Standing.CURRENT && !answer.report().getBadDisk()) {
            partner.heardCurrent(partner.heardWakingNanos);
        } else if (answer.askedNanos() - partner.currentNanos > 0) {
            partner.absent |= standing == Standing.LOST;
        }
    }

    private static void estrange(String node, Partner partner) {
        if (!partner.stranger) {
            LOG.error("The disks of this node and of {} are of two different stores, so it counts as silent", node);
        }
        partner.stranger = true;
        partner.answer = null;
    }

    private synchronized void ended(String node) {
        Partner partner = partners.get(node);
        if (partner != null) {
            partner.awaited = false;
        }
    }
}
