package io.tallyhouse.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.Stoppage.Cause;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.DiskSpace;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.BucketTitle;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Stop;
import io.tallyhouse.store.repair.AbsenceRecords;
import io.tallyhouse.store.repair.PartnerPoller;
import io.tallyhouse.store.repair.StoreRecovery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells other nodes and the operator how this holder stands. It reads only memory. */
public final class Reporter {
    public static final String PART = "store";

    private final Index index;
    private final DiskHealth health;
    private final Coordinator coordinator;
    private final PartnerPoller poller;
    private final StoreRecovery recovery;
    private final AbsenceRecords absences;
    private final DiskSpace space;
    private final Supplier<BucketTitle> bucketTitle;
    private final String bucketPlace;
    private final String directory;
    private final String self;
    private volatile Stop stop = Stop.getDefaultInstance();

    Reporter(
            StoreDisk disk,
            Coordinator coordinator,
            PartnerPoller poller,
            StoreRecovery recovery,
            AbsenceRecords absences,
            Supplier<BucketTitle> bucketTitle,
            String bucketPlace) {
        this.space = disk.space();
        this.bucketTitle = bucketTitle;
        this.bucketPlace = bucketPlace;
        this.directory = bucketPlace.isEmpty() ? "" : disk.identity();
        this.index = disk.index();
        this.health = disk.health();
        this.coordinator = coordinator;
        this.poller = poller;
        this.recovery = recovery;
        this.absences = absences;
        this.self = coordinator.peers().self();
    }

    Response answer(String caller, Standing standing) {
        poller.calledBy(caller, standing);
        // Before the state, which then has whatever an examination found.
        Set<String> examinedBy = recovery.examinedBy();
        Set<String> absent = absences.absent();
        BucketTitle title = bucketTitle.get();
        DiskState state = index.state();
        Report.Builder report = Report.newBuilder()
                .setRun(poller.run())
                .setDisownedRun(poller.disownedRunOf(caller))
                .setStanding(PartnerPoller.standingOf(state))
                .setBadDisk(health.isBad())
                .setBlankId(state.getBlankId())
                .putAllFounders(state.getFoundersMap())
                .setCursor(state.getCursorsOrDefault(caller, 0))
                .setUnsureThrough(state.getUnsureThrough())
                .setGeneration(state.getGeneration())
                .addAllAwaited(state.getAwaitedList())
                .addAllAbsent(absent)
                .setWaiting(recovery.waiting().isPresent())
                .setNewestWriteMs(state.getNewestWriteMs())
                .setBucketTitle(title)
                .setBucketPlace(bucketPlace)
                .setDirectory(directory)
                .setHasMovedObjects(state.getMovedBytes() > 0)
                .setNearlyFull(space.isNearlyFull())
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
        Map<String, Report> reports = poller.reports();
        reports.forEach((partner, report) -> {
            Stop theirs = report.getStop().toBuilder()
                    .clearSilent()
                    .addAllSilent(Iterables.filter(
                            report.getStop().getSilentList(),
                            node -> !node.equals(self) && (!reports.containsKey(node) || poller.hasBadDisk(node))))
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
        Predicate<String> gone = node -> poller.isSilentFor(node, coordinator.timeout());
        Stop.Builder found = Stop.newBuilder();
        if (recovery.isCaughtUp()) {
            Stream<String> ofMajorities = coordinator.placement().holderSetsOf(self).stream()
                    .filter(holders -> !holders.isQuorum(gone.negate()))
                    .flatMap(holders -> holders.all().stream());
            Stream.concat(ofMajorities, absences.awaited())
                    .filter(gone)
                    .distinct()
                    .forEach(found::addSilent);
        }
        recovery.waiting()
                .filter(wait -> wait.sinceNanos() - longAgoNanos < 0)
                .ifPresent(wait -> found.addAllSilent(wait.silent().stream()
                                .filter(gone.or(poller::hasBadDisk))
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
