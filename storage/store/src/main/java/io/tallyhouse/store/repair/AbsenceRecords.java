package io.tallyhouse.store.repair;

import com.google.common.collect.Sets;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Agrees with one partner that a third node is out of the groups that the three share, and later that it is back.
 *
 * <p>A node's votes make no quorum with the absentee's for as long as it has the pact. Its half is settled only while
 * the partner has a half too, so a settled half means that this disk has every decision of those groups.
 *
 * <p>A half outlasts its partner's disk, which may come back. Its node may then begin a <i>rival</i> half, with the
 * absentee against the partner. Nobody else is settled beside a node with both, since it could recover from that one
 * alone and so lose the other half.
 */
public final class AbsenceRecords {
    private static final Logger LOG = LoggerFactory.getLogger(AbsenceRecords.class);

    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final Holdings holdings;
    private final PartnerPoller poller;
    private final Repairer repairer;
    private final String self;
    private volatile @Nullable Long waivedNanos;
    /** Whom a half is being written for, which the disk does not show yet. */
    private volatile Set<String> beginning = Set.of();

    public AbsenceRecords(
            StoreDisk disk, Coordinator coordinator, Holdings holdings, PartnerPoller poller, Repairer repairer) {
        this.disk = disk;
        this.coordinator = coordinator;
        this.holdings = holdings;
        this.poller = poller;
        this.repairer = repairer;
        this.self = coordinator.peers().self();
    }

    /**
     * The halves that a recovering node must have, given the witnesses whose feeds it has copied. Its own halves may
     * be those of an old disk, and so may a doubted witness's, but not both. Rival halves stay until their partners are heard.
     */
    static List<Pact> inherited(
            String self, List<Pact> own, Map<String, Report> witnesses, Map<String, Report> afterwards, long now) {
        List<Pact> halves = new ArrayList<>();
        witnesses.forEach((witness, report) -> report.getPactsList().stream()
                .filter(theirs -> theirs.getPartner().equals(self) && isInForce(theirs))
                .forEach(theirs -> {
                    boolean whole = report.getStanding() == Standing.CURRENT
                            || find(own, witness, theirs.getAbsentee())
                                    .filter(ours -> isSettled(ours) || areOfOnePact(ours, theirs))
                                    .isPresent();
                    boolean rivalled = hasRival(afterwards.getOrDefault(witness, report), self, theirs);
                    halves.add(theirs.toBuilder()
                            .setPartner(witness)
                            .setStage(whole && !rivalled ? Pact.Stage.SETTLED : Pact.Stage.BEGUN)
                            .setSince(now)
                            .setPartnerSince(whole ? theirs.getSince() : 0)
                            .build());
                }));
        own.stream()
                .filter(ours -> !witnesses.containsKey(ours.getPartner())
                        && involving(own, ours.getPartner(), ours.getAbsentee()).count() > 1)
                .forEach(ours -> halves.add(ours.toBuilder()
                        .setStage(Pact.Stage.ENDING)
                        .setSince(now)
                        .build()));
        return halves;
    }

    /** Whether a node with this report has every decision of the groups that it shares with both of the others. */
    static boolean covers(Report report, String one, String other) {
        return involving(report.getPactsList(), one, other).anyMatch(AbsenceRecords::isSettled);
    }

    /**
     * Whether this disk and the witness's have every such decision between them, though neither half may be settled.
     * Each has its votes from before its half. Every later decision has a vote of both, so one may be an old copy.
     */
    static boolean coverTogether(String self, List<Pact> own, String witness, Report report, String absentee) {
        return find(own, witness, absentee)
                .flatMap(ours ->
                        find(report.getPactsList(), self, absentee).filter(theirs -> areOfOnePact(ours, theirs)))
                .isPresent();
    }

    /** Takes every step that needs no more than the latest answers. */
    public void advance() {
        Map<String, PartnerPoller.Answer> answers = poller.answers();
        for (Pact pact : own()) {
            PartnerPoller.Answer answer = answers.get(pact.getPartner());
            if (answer != null && isCurrentSince(answer, pact)) {
                advance(pact, answer.report());
            } else if (isWaived(pact.getPartner()) && poller.isPresent(pact.getAbsentee())) {
                replace(pact, null);
                LOG.warn(
                        "The store counts {} again without {}, on an operator's word",
                        pact.getAbsentee(),
                        pact.getPartner());
            }
        }
        for (String absentee : poller.absent()) {
            answers.forEach((partner, answer) -> {
                if (mayBegin(partner, answer.report(), absentee)) {
                    begin(partner, absentee);
                }
            });
        }
    }

    /** Read before the disk's state, this and that leave out no node that is about to be kept out. */
    public Set<String> absent() {
        return Sets.union(poller.absent(), beginning);
    }

    /** Copies what each partner voted for before it began its half. This can take long, so it has a job of its own. */
    public void settle() {
        for (Pact pact : own()) {
            PartnerPoller.Answer answer = poller.answers().get(pact.getPartner());
            if (pact.getStage() == Pact.Stage.BEGUN && answer != null && isCurrentSince(answer, pact)) {
                theirHalf(pact, answer.report())
                        .filter(AbsenceRecords::isInForce)
                        .ifPresent(theirs -> settle(pact, theirs, answer.report()));
            }
        }
    }

    /** Takes the operator's word that the partners which are silent now are gone for good. */
    public void waiveTheSilent() {
        waivedNanos = System.nanoTime();
    }

    /** The partners without which a node that is back cannot count again. */
    public Stream<String> awaited() {
        return own().stream()
                .filter(pact -> poller.isPresent(pact.getAbsentee()) && applies(pact))
                .map(Pact::getPartner);
    }

    /** Whether every partner that answers counts this node's votes, and is not about to stop. */
    public boolean isCounted() {
        Map<String, PartnerPoller.Answer> answers = poller.answers();
        return coordinator.partners().stream().allMatch(partner -> {
            PartnerPoller.Answer answer = answers.get(partner);
            return answer == null
                    ? poller.isSilent(partner)
                    : !answer.own().getRecovering() && !keepsThisNodeOut(partner, answer.report());
        });
    }

    private boolean keepsThisNodeOut(String partner, Report report) {
        return report.getAbsentList().contains(self)
                || report.getPactsList().stream()
                        .anyMatch(pact -> pact.getAbsentee().equals(self)
                                && coordinator.placement().sharesAGroup(self, partner, pact.getPartner()));
    }

    private void advance(Pact pact, Report partner) {
        Optional<Pact> theirs = theirHalf(pact, partner);
        if (pact.getStage() == Pact.Stage.ENDING) {
            if (theirs.filter(AbsenceRecords::isInForce).isEmpty()) {
                replace(pact, null);
                LOG.info("The store no longer keeps {} out with {}", pact.getAbsentee(), pact.getPartner());
            }
            return;
        }
        boolean mayJoin = !isSettled(pact) && partner.getAbsentList().contains(pact.getAbsentee());
        if (poller.isPresent(pact.getAbsentee())
                || !applies(pact)
                || !theirs.map(AbsenceRecords::isInForce).orElse(mayJoin)) {
            replace(pact, pact.toBuilder().setStage(Pact.Stage.ENDING));
        } else if (isSettled(pact) && hasRival(partner, self, pact)) {
            replace(
                    pact,
                    pact.toBuilder()
                            .setStage(Pact.Stage.BEGUN)
                            .setPartnerSince(theirs.orElseThrow().getSince()));
        }
    }

    /**
     * Both must miss the absentee, so a node that is cut off keeps nobody out. Three nodes have one pact at a time, but
     * for one that cannot end because it was made with a disk that is lost.
     */
    private boolean mayBegin(String partner, Report report, String absentee) {
        Report missed = poller.reports().get(absentee);
        boolean lost = missed != null && missed.getStanding() == Standing.LOST;
        Predicate<Pact> stranded = pact -> lost && pact.getPartner().equals(absentee);
        return report.getStanding() == Standing.CURRENT
                && !report.getBadDisk()
                && !disk.health().isBad()
                && report.getAbsentList().contains(absentee)
                && involving(own(), partner, absentee).allMatch(stranded)
                && involving(report.getPactsList(), self, absentee)
                        .allMatch(stranded.or(theirs -> theirs.getPartner().equals(self) && isInForce(theirs)))
                && coordinator.placement().sharesAGroup(self, partner, absentee);
    }

    private void begin(String partner, String absentee) {
        beginning = Set.of(absentee);
        try {
            // It may have called since, and been told that it counts.
            if (poller.absent().contains(absentee)) {
                replace(
                        null,
                        Pact.newBuilder()
                                .setPartner(partner)
                                .setAbsentee(absentee)
                                .setStage(Pact.Stage.BEGUN));
            }
        } finally {
            beginning = Set.of();
        }
    }

    private void settle(Pact begun, Pact theirs, Report before) {
        // First, since a laggard copies for long, and the pair must outlive a reboot meanwhile.
        Pact pact = begun.toBuilder().setPartnerSince(theirs.getSince()).build();
        if ((!pact.equals(begun) && !replace(begun, pact.toBuilder())) || hasRival(before, self, pact)) {
            return;
        }
        String partner = pact.getPartner();
        // To the very end: a key that is voted on meanwhile moves there.
        new FeedReader(disk, coordinator.peers(), holdings, partner)
                .readThrough(holdings.aligned(), Long.MAX_VALUE, repairer::repair);
        // After a restart the feed could have been an old disk's.
        if (coordinator
                                .peers()
                                .ask(partner, PartnerPoller.question())
                                .getReport()
                                .getRun()
                        == before.getRun()
                && replace(pact, pact.toBuilder().setStage(Pact.Stage.SETTLED))) {
            LOG.info(
                    "The store has recorded that {} is out, so {} can recover from this node",
                    pact.getAbsentee(),
                    partner);
        }
    }

    /** False, with nothing changed, if {@code old} has been replaced meanwhile. */
    private boolean replace(@Nullable Pact old, Pact.@Nullable Builder next) {
        AtomicBoolean done = new AtomicBoolean();
        disk.writer().commit(batch -> {
            List<Pact> halves = new ArrayList<>(batch.state().getPactsList());
            if (!batch.state().getRecovering() && (old == null || halves.remove(old))) {
                if (next != null) {
                    if (old == null || old.getStage() != next.getStage()) {
                        next.setSince(coordinator.ballots().next());
                    }
                    halves.add(next.build());
                }
                batch.state().clearPacts().addAllPacts(halves);
                done.set(true);
            }
        });
        return done.get();
    }

    private boolean isWaived(String partner) {
        Long nanos = waivedNanos;
        return nanos != null && poller.isSilent(partner) && !poller.hasAnsweredSince(partner, nanos);
    }

    private boolean applies(Pact pact) {
        return coordinator.placement().sharesAGroup(self, pact.getPartner(), pact.getAbsentee());
    }

    private List<Pact> own() {
        return disk.index().state().getPactsList();
    }

    private Optional<Pact> theirHalf(Pact pact, Report partner) {
        return find(partner.getPactsList(), self, pact.getAbsentee());
    }

    /** A step may rest only on what the partner said after the last step was synced. */
    private static boolean isCurrentSince(PartnerPoller.Answer answer, Pact pact) {
        return answer.report().getStanding() == Standing.CURRENT
                && answer.own().getPactsList().contains(pact);
    }

    private static boolean hasRival(Report partner, String self, Pact pact) {
        return find(partner.getPactsList(), pact.getAbsentee(), self).isPresent();
    }

    private static Optional<Pact> find(List<Pact> absences, String partner, String absentee) {
        return involving(absences, partner, absentee)
                .filter(pact -> pact.getPartner().equals(partner))
                .findAny();
    }

    private static Stream<Pact> involving(List<Pact> absences, String one, String other) {
        return absences.stream()
                .filter(pact -> List.of(pact.getPartner(), pact.getAbsentee()).containsAll(List.of(one, other)));
    }

    /** An old disk's half may be of an earlier pact, unless one of the two has seen the other as it is now. */
    private static boolean areOfOnePact(Pact ours, Pact theirs) {
        return isInForce(ours)
                && isInForce(theirs)
                && (ours.getPartnerSince() == theirs.getSince() || theirs.getPartnerSince() == ours.getSince());
    }

    private static boolean isInForce(Pact pact) {
        return pact.getStage() != Pact.Stage.ENDING;
    }

    public static boolean isSettled(Pact pact) {
        return pact.getStage() == Pact.Stage.SETTLED;
    }
}
