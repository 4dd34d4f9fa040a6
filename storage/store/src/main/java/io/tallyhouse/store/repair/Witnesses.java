package io.tallyhouse.store.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whose feeds hold all that a recovering node may have lost, or why nobody's do.
 *
 * <p>A majority that the node was part of has one other member, so it needs each partner, or else one whose pact covers
 * that partner. A disk that is empty or known to be old is no witness. One that is only in doubt is a witness to
 * another such, since all must be able to reboot, but not to one that has lost data: that could make two.
 */
final class Witnesses {
    private final String self;
    private final boolean selfLost;
    private final List<Pact> halves;
    private final Map<String, Report> reports;
    private final Set<String> copied = new TreeSet<>();
    private final Set<String> fenced = new TreeSet<>();
    private final Set<String> silent = new TreeSet<>();
    private final Set<String> lost = new TreeSet<>();
    private boolean complete = true;

    private Witnesses(String self, DiskState state, Map<String, Report> reports) {
        this.self = self;
        this.selfLost = state.getLost();
        this.halves = state.getPactsList();
        this.reports = reports;
    }

    static Witnesses choose(String self, DiskState state, Placement placement, Map<String, Report> reports) {
        Witnesses witnesses = new Witnesses(self, state, reports);
        placement.holderSetsOf(self).forEach(witnesses::chooseIn);
        return witnesses;
    }

    /** For a rebuild: every partner but those that the operator goes on without, whatever its disk has lost. */
    static Witnesses allBut(
            Set<String> forgone, String self, DiskState state, Placement placement, Map<String, Report> reports) {
        Witnesses witnesses = new Witnesses(self, state, reports);
        for (String partner : placement.partnersOf(self)) {
            if (reports.containsKey(partner)) {
                witnesses.take(partner);
            } else if (!forgone.contains(partner)) {
                witnesses.lack(partner);
            }
        }
        return witnesses;
    }

    boolean areComplete() {
        return complete;
    }

    /** Those whose feeds must be copied, with what they said beforehand. */
    Map<String, Report> copied() {
        return Maps.filterKeys(reports, copied::contains);
    }

    /** Those, and any that need only show that they go by the same map. */
    Map<String, Report> fenced() {
        return Maps.filterKeys(reports, fenced::contains);
    }

    /** Partners that are needed and do not answer. */
    List<String> silent() {
        return List.copyOf(silent);
    }

    /** The nodes whose lost data nobody who answers can make good. */
    List<String> lost() {
        return List.copyOf(lost);
    }

    private void chooseIn(Holders holders) {
        boolean member = holders.members().contains(self);
        if (selfLost && holders.members().equals(List.of(self))) {
            complete = false;
            lost.add(self);
        }
        // A newcomer's votes all have one who stays.
        for (String partner : member ? holders.all() : holders.target()) {
            if (!partner.equals(self)) {
                chooseFor(partner, holders);
            }
        }
    }

    private void chooseFor(String partner, Holders holders) {
        Report report = reports.get(partner);
        // A doubted disk's pact may have ended since, which only the node that it kept out could tell.
        boolean cannotTell = report != null && report.getStanding() == Standing.LOST;
        Optional<String> cover = holders.members().stream()
                .filter(other -> isCurrent(other) || (cannotTell && isWitness(other, holders)))
                .filter(other -> covers(other, partner, cannotTell))
                .findFirst();
        // One that is waiting itself would not serve its feed.
        if (report != null && isWitness(partner, holders) && !(report.getWaiting() && cover.isPresent())) {
            take(partner);
        } else if (cover.isPresent()) {
            take(cover.get());
        } else if (report != null
                && !holders.members().contains(partner)
                && holders.members().contains(self)) {
            fenced.add(partner);
        } else {
            lack(partner);
        }
    }

    /** Only a lost partner is not worth waiting for while the pact is unsettled. */
    private boolean covers(String witness, String partner, boolean partnerLost) {
        Report report = requireNonNull(reports.get(witness));
        return AbsenceRecords.covers(report, self, partner)
                || (partnerLost && !selfLost && AbsenceRecords.coverTogether(self, halves, witness, report, partner));
    }

    private boolean isWitness(String node, Holders holders) {
        Report report = reports.get(node);
        if (report == null || report.getStanding() != Standing.DOUBTED) {
            return isCurrent(node);
        }
        // It may be about to learn from another holder that it is old.
        return !selfLost
                && holders.all().stream()
                        .filter(other -> reports.containsKey(other) && !other.equals(node))
                        .allMatch(report.getExaminedByList()::contains);
    }

    private boolean isCurrent(String node) {
        Report report = reports.get(node);
        return report != null && report.getStanding() == Standing.CURRENT;
    }

    private void take(String partner) {
        copied.add(partner);
        fenced.add(partner);
    }

    private void lack(String partner) {
        complete = false;
        Report report = reports.get(partner);
        if (report == null) {
            silent.add(partner);
            return;
        }
        // One that is not waiting is recovering, and will be a witness then.
        if (report.getWaiting() && report.getStanding() == Standing.LOST) {
            lost.add(partner);
            if (selfLost) {
                lost.add(self);
            }
        }
    }
}
