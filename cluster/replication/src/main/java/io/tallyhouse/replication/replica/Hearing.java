package io.tallyhouse.replication.replica;

import com.google.common.base.Suppliers;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the replicas that answered one round of probes know between them. */
public final class Hearing {
    private static final Comparator<Standing> NEWER = Comparator.comparingLong(Standing::getGeneration)
            .thenComparing(Standing::getLast, LogPoints.ORDER)
            .thenComparingLong(Standing::getCommitIndex)
            .thenComparing(standing -> standing.getSelf().getNode());

    private final List<Standing> standings;
    private final Optional<Standing> best;
    // These two exist only if some replica has rows.
    private final Supplier<LogPoint> bestLogOfAVoter = Suppliers.memoize(this::findBestLogOfAVoter);
    private final Supplier<List<Attendance>> attendances = Suppliers.memoize(this::takeAttendances);

    public Hearing(List<Standing> standings) {
        this.standings = standings;
        this.best = standings.stream().filter(Standing::hasEffective).max(NEWER);
    }

    static Hearing of(Standing own, List<Standing> answers) {
        return new Hearing(Stream.concat(Stream.of(own), answers.stream()).toList());
    }

    public static String partName(int group) {
        return group == Groups.ROOT ? "root" : "shard " + group;
    }

    public List<Standing> standings() {
        return standings;
    }

    /** Empty if none has rows. */
    public Optional<Standing> best() {
        return best;
    }

    public Optional<Standing> leader() {
        return standings.stream().filter(Standing::getLeads).max(Comparator.comparingInt(Standing::getTerm));
    }

    /** Of every member that an answer lists. Placement may have dropped some of them. */
    public Stream<String> namedNodes() {
        return standings.stream()
                .flatMap(standing -> Stream.of(standing.getCommitted(), standing.getEffective()))
                .flatMap(MemberPlan::everyone)
                .map(Member::getNode)
                .distinct();
    }

    /** The other node that would catch up soonest, if any answered. */
    Optional<Standing> bestBeside(Member member) {
        return standings.stream()
                .filter(standing -> !standing.getSelf().getNode().equals(member.getNode()))
                .max(NEWER);
    }

    long highestGeneration() {
        return best.map(Standing::getGeneration).orElse(0L);
    }

    int highestTerm() {
        return standings.stream().mapToInt(Standing::getTerm).max().orElseThrow();
    }

    /** The highest that anyone knew to be committed. */
    long committedIndex() {
        return standings.stream()
                .mapToLong(standing -> Math.max(standing.getCommitIndex(), standing.getHeardCommitted()))
                .max()
                .orElseThrow();
    }

    /** Only a voter can stand for election, so a floor that only a learner reaches might never be met. */
    LogPoint bestLogOfAVoter() {
        return bestLogOfAVoter.get();
    }

    boolean hasVoterAhead(Standing own) {
        return LogPoints.ORDER.compare(bestLogOfAVoter(), own.getLast()) > 0;
    }

    private LogPoint findBestLogOfAVoter() {
        Standing newest = best().orElseThrow();
        return standings.stream()
                .filter(standing -> votes(standing, newest.getEffective())
                        || (votes(standing, newest.getCommitted())
                                && !standing.getEffective().getOutList().contains(standing.getSelf())))
                .map(Standing::getLast)
                .max(LogPoints.ORDER)
                .orElse(LogPoint.getDefaultInstance());
    }

    /** Whether the answers are sure to show every committed entry. One that no voter has proves a lost majority. */
    boolean showsEveryCommit() {
        return attendances().allMatch(Attendance::witnessesEveryMajority)
                && missedOutsiders().isEmpty()
                && bestLogOfAVoter().getIndex() >= committedIndex();
    }

    /**
     * Every set of voters whose majority may have done something that is missing from the newest log heard. A later
     * leader may have undone its last change. And the next change counts from when it is written, so a majority of its
     * result can commit it with no majority of the voters that are known. One of two voters is removed only after
     * notice.
     */
    Stream<List<Member>> electorates() {
        Standing newest = best().orElseThrow();
        List<Member> voters = newest.getEffective().getVotersList();
        Stream<List<Member>> removals = voters.stream()
                .filter(voter -> voters.size() > 2
                        || newest.getEffective().getLeavingList().contains(voter))
                .map(leaving ->
                        voters.stream().filter(voter -> !voter.equals(leaving)).toList());
        return Stream.concat(
                Stream.of(newest.getEffective(), newest.getCommitted()).flatMap(Hearing::withPromotions), removals);
    }

    /** Empty if the group has a leader, is being founded, or can mend itself with those that answered. */
    Optional<Stoppage> stoppage(int group) {
        if (leader().isPresent() || best().isEmpty()) {
            return Optional.empty();
        }
        List<String> silent = Stream.concat(nodes(Attendance::silent).stream(), missedOutsiders().stream())
                .distinct()
                .sorted()
                .toList();
        List<String> unproven = nodes(Attendance::doubtful);
        List<String> lost = nodes(heard ->
                Stream.concat(heard.lost().stream(), heard.knownOld().stream()).toList());
        if (showsEveryCommit() && (canElect() || isPairWithLostVoter())) {
            return Optional.empty();
        }
        if (silent.isEmpty() || attendances().anyMatch(Attendance::hasLostAMajority)) {
            return Optional.of(new Stoppage(
                    partName(group), Stoppage.Cause.MAJORITY_LOST, lost.isEmpty() ? unproven : lost, unproven));
        }
        Stoppage.Cause cause = unproven.isEmpty() ? Stoppage.Cause.MEMBERS_SILENT : Stoppage.Cause.WITNESSES_SILENT;
        return Optional.of(new Stoppage(partName(group), cause, silent, unproven));
    }

    /** For a group that has run, of which no node that answered has rows. */
    Stoppage withoutAnyCopy(int group, List<String> nodes) {
        List<String> silent = silentAmong(nodes);
        return silent.isEmpty()
                ? new Stoppage(partName(group), Stoppage.Cause.MAJORITY_LOST, nodes, List.of())
                : new Stoppage(partName(group), Stoppage.Cause.MEMBERS_SILENT, silent, List.of());
    }

    /**
     * The replica that a rebuild would begin on: the best with sound rows, since nobody could copy damaged ones. Failing
     * that it is the best, or the first of those that are empty.
     */
    public Optional<Standing> seed() {
        return standings.stream()
                .filter(standing -> standing.hasEffective() && !standing.getDamaged())
                .max(NEWER)
                .or(this::best)
                .or(() -> standings.stream()
                        .min(Comparator.comparing(standing -> standing.getSelf().getNode())));
    }

    /** Why a rebuild from this seed would give up more than it must, or leave a group that can never serve. */
    public Optional<String> objectionTo(Standing seed) {
        if (seed.getDamaged() && standings.size() > 1) {
            return Optional.of("every copy that answers has damaged rows. Start a node that has a sound copy, or give"
                    + " the shard up by moving its rows out of `replicas/groups` on each node");
        }
        return standings.stream()
                .filter(standing -> standing.getMendable() && NEWER.compare(standing, seed) > 0)
                .findAny()
                .map(better ->
                        "the best copy, on %s, is being mended. Wait for that, or stop that node to go on without it"
                                .formatted(better.getSelf().getNode()));
    }

    /** Whether this voter is sure to hold every committed entry, and no other could be elected over it. */
    boolean provesWhole(Standing voter) {
        return !Attendance.isInDoubt(voter)
                && votes(voter, voter.getEffective())
                && voter.getEffective()
                        .getVotersList()
                        .equals(best().orElseThrow().getEffective().getVotersList())
                && showsEveryCommit()
                && bestLogOfAVoter().equals(voter.getLast());
    }

    /**
     * A sole voter has no witnesses among the members that it knows. If its disk is from before the group grew, only the
     * other nodes of the group's placement can tell it so.
     */
    List<String> silentHostsOfSoleVoter(List<String> nodes) {
        boolean isAloneInDoubt = best.filter(newest ->
                        newest.getRecovering() && newest.getEffective().getVotersCount() == 1)
                .isPresent();
        return isAloneInDoubt ? silentAmong(nodes) : List.of();
    }

    public List<String> silentAmong(List<String> nodes) {
        return nodes.stream()
                .filter(node -> standings.stream()
                        .noneMatch(answer -> answer.getSelf().getNode().equals(node)))
                .toList();
    }

    /** The rest of these nodes are then too few to go on by themselves. */
    public boolean hasMajorityOf(List<String> nodes) {
        return 2
                        * standings.stream()
                                .filter(standing ->
                                        nodes.contains(standing.getSelf().getNode()))
                                .count()
                > nodes.size();
    }

    /** Such a group can hold no election, however well the other voter is. */
    boolean isPairWithLostVoter() {
        Attendance voters = newestVoters();
        return voters.voters() == 2 && voters.lost().size() == 1;
    }

    /** Two copies from a time when the third was out agree with each other, and only the third knows that it returned. */
    private List<String> missedOutsiders() {
        Members members = best().orElseThrow().getEffective();
        Attendance voters = Attendance.of(members.getVotersList(), standings, bestLogOfAVoter());
        return voters.doubtful().size() < voters.voters()
                ? List.of()
                : Attendance.of(members.getOutList(), standings).silent();
    }

    private boolean canElect() {
        Attendance voters = newestVoters();
        return 2 * voters.unheard() < voters.voters();
    }

    private Attendance newestVoters() {
        return Attendance.of(best().orElseThrow().getEffective().getVotersList(), standings);
    }

    private Stream<Attendance> attendances() {
        return attendances.get().stream();
    }

    private List<Attendance> takeAttendances() {
        return electorates()
                .map(voters -> Attendance.of(voters, standings, bestLogOfAVoter()))
                .toList();
    }

    private List<String> nodes(Function<Attendance, List<String>> kind) {
        return attendances().map(kind).flatMap(List::stream).distinct().sorted().toList();
    }

    /** No learner is promoted while it is out, or while its node has a voter. */
    private static Stream<List<Member>> withPromotions(Members members) {
        List<Member> voters = members.getVotersList();
        return Stream.concat(
                Stream.of(voters),
                members.getLearnersList().stream()
                        .filter(learner -> !members.getOutList().contains(learner))
                        .filter(learner -> voters.stream().noneMatch(voter -> MemberPlan.sameNode(voter, learner)))
                        .map(learner -> Stream.concat(voters.stream(), Stream.of(learner))
                                .toList()));
    }

    private static boolean votes(Standing standing, Members members) {
        return members.getVotersList().contains(standing.getSelf());
    }
}
