package io.tallyhouse.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tallyhouse.model.DiskHealth;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.Stoppage.Cause;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Stop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells other nodes and the operator how this holder stands. It reads only memory. */
final class Reporter {
    static final String PART = "store";

    private final Index index;
    private final DiskHealth health;
    private final Coordinator coordinator;
    private final RollCall rollCall;
    private final Recovery recovery;
    private final Pacts pacts;
    private final String self;
    private volatile Stop stop = Stop.getDefaultInstance();

    Reporter(Disk disk, Coordinator coordinator, RollCall rollCall, Recovery recovery, Pacts pacts) {
        this.index = disk.index();
        this.health = disk.health();
        this.coordinator = coordinator;
        this.rollCall = rollCall;
        this.recovery = recovery;
        this.pacts = pacts;
        this.self = coordinator.peers().self();
    }

    Response answer(String caller, Standing standing) {
        rollCall.calledBy(caller, standing);
        // Before the state, which then has whatever an examination found.
        Set<String> examinedBy = recovery.examinedBy();
        Set<String> absent = pacts.absent();
        DiskState state = index.state();
        Report.Builder report = Report.newBuilder()
                .setRun(rollCall.run())
                .setDisownedRun(rollCall.disownedRunOf(caller))
                .setStanding(RollCall.standingOf(state))
                .setBadDisk(health.isBad())
                .setBlankId(state.getBlankId())
                .putAllFounders(state.getFoundersMap())
                .setCursor(state.getCursorsOrDefault(caller, 0))
                .setUnsureThrough(state.getUnsureThrough())
                .addAllAwaited(state.getAwaitedList())
                .addAllAbsent(absent)
                .setWaiting(recovery.waiting().isPresent())
                .setNewestWriteMs(state.getNewestWriteMs())
                .setHasVoted(state.getVotes() > 0);
        state.getPactsList().stream()
                .filter(pact ->
                        pact.getPartner().equals(caller) || pact.getAbsentee().equals(caller))
                .forEach(report::addPacts);
        Stop latest = stop;
        if (!latest.equals(Stop.getDefaultInstance())) {
            report.setStop(latest);
        }
        if (state.getRecovering()) {
            report.addAllExaminedBy(examinedBy);
        }
        return Response.newBuilder()
                .setReport(report)
                .setUnsureThrough(state.getUnsureThrough())
                .setClock(coordinator.ballots().next())
                .build();
    }

    /**
     * A partner's stoppage shows here too if it is of a group that this node is in. Whom only the partner cannot hear is
     * the partner's trouble, and its first report after a cut still names them.
     */
    List<Stoppage> stoppages() {
        Placement placement = coordinator.placement();
        Map<String, Stop> stops = new TreeMap<>(Map.of(self, stop));
        Map<String, Report> reports = rollCall.reports();
        reports.forEach((partner, report) -> {
            Stop theirs = report.getStop().toBuilder()
                    .clearSilent()
                    .addAllSilent(Iterables.filter(
                            report.getStop().getSilentList(),
                            node -> !node.equals(self) && (!reports.containsKey(node) || rollCall.hasBadDisk(node))))
                    .build();
            if (Stream.concat(theirs.getSilentList().stream(), theirs.getLostList().stream())
                    .anyMatch(other -> !other.equals(partner) && placement.sharesAGroup(self, partner, other))) {
                stops.put(partner, theirs);
            }
        });
        Stoppage lost = stoppage(stops, Stop::getLostList, Cause.MAJORITY_LOST, Cause.MAJORITY_LOST);
        Stoppage silent = stoppage(stops, Stop::getSilentList, Cause.MEMBERS_SILENT, Cause.WITNESSES_SILENT);
        return Stream.of(silent, lost)
                .filter(stoppage -> !stoppage.nodes().isEmpty())
                .toList();
    }

    void refresh() {
        stop = findStop();
    }

    /** Nodes start at different times, so a wait is a stoppage only once it has outlasted a request. */
    private Stop findStop() {
        long longAgoNanos = System.nanoTime() - coordinator.timeout().toNanos();
        Predicate<String> gone = node -> rollCall.isSilentFor(node, coordinator.timeout());
        Stop.Builder found = Stop.newBuilder();
        if (recovery.isCaughtUp()) {
            Stream<String> ofMajorities = coordinator.placement().holderSetsOf(self).stream()
                    .filter(holders -> !holders.isQuorum(gone.negate()))
                    .flatMap(holders -> holders.all().stream());
            Stream.concat(ofMajorities, pacts.awaited()).filter(gone).distinct().forEach(found::addSilent);
        }
        recovery.waiting()
                .filter(wait -> wait.sinceNanos() - longAgoNanos < 0)
                .ifPresent(wait -> found.addAllSilent(wait.silent().stream()
                                .filter(gone.or(rollCall::hasBadDisk))
                                .toList())
                        .addAllLost(wait.lost())
                        .setUnproven(!index.state().getLost()));
        return found.getSilentCount() + found.getLostCount() == 0 ? Stop.getDefaultInstance() : found.build();
    }

    private static Stoppage stoppage(
            Map<String, Stop> stops, Function<Stop, List<String>> named, Cause ifProven, Cause ifUnproven) {
        List<String> nodes = stops.values().stream()
                .flatMap(one -> named.apply(one).stream())
                .distinct()
                .sorted()
                .toList();
        List<String> unproven = List.copyOf(Maps.filterValues(
                        stops, one -> one.getUnproven() && !named.apply(one).isEmpty())
                .keySet());
        return new Stoppage(PART, unproven.isEmpty() ? ifProven : ifUnproven, nodes, unproven);
    }
}
