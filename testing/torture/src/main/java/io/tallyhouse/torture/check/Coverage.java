package io.tallyhouse.torture.check;

import io.tallyhouse.torture.client.OptionalLoad;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.BucketCut;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Inherited;
import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Measured;
import io.tallyhouse.torture.history.HistoryEvent.Mended;
import io.tallyhouse.torture.history.HistoryEvent.Metric;
import io.tallyhouse.torture.history.HistoryEvent.NameSeen;
import io.tallyhouse.torture.history.HistoryEvent.Named;
import io.tallyhouse.torture.history.HistoryEvent.Passed;
import io.tallyhouse.torture.history.HistoryEvent.Probed;
import io.tallyhouse.torture.history.HistoryEvent.Put;
import io.tallyhouse.torture.history.HistoryEvent.Revoked;
import io.tallyhouse.torture.history.HistoryEvent.RowsSeen;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.HistoryEvent.Trespass;
import io.tallyhouse.torture.history.HistoryEvent.Tried;
import io.tallyhouse.torture.history.HistoryEvent.Used;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts what a run got done once faults had begun, since a record of nothing breaks no promise. */
public final class Coverage {
    public record Count(String what, long done, long least) {}

    private Coverage() {}

    /** @param loads those that the run was given, which must get work done even if none of theirs has ended yet */
    public static List<Count> of(History history, Set<OptionalLoad> loads) {
        return Stream.of(ofClients(history, loads), ofNamedLoads(history, loads), ofStorage(history, loads))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Count> ofNamedLoads(History history, Set<OptionalLoad> loads) {
        int transactions = loads.contains(OptionalLoad.TRANSACTIONS) ? 5 : 0;
        int grants = loads.contains(OptionalLoad.GRANTS) ? 20 : 0;
        History faulty = sinceTheFirstFault(history);
        return List.of(
                count("transactions committed", faulty.all(Passed.class), pass -> pass.status() == 200, transactions),
                count("transactions undone", faulty.all(Passed.class), pass -> pass.status() == 409, transactions),
                count("requests within grants", faulty.all(Tried.class), Tried::granted, grants),
                count("requests beyond grants", faulty.all(Tried.class), tried -> !tried.granted(), grants));
    }

    /** Only a run on its own cluster records metrics. */
    private static List<Count> ofStorage(History history, Set<OptionalLoad> loads) {
        boolean files = loads.contains(OptionalLoad.FILES);
        int bucket = shows(history, BucketCut.class) ? 1 : 0;
        History faulty = sinceTheFirstFault(history);
        return List.of(
                count(
                        "files posted",
                        CommitFate.allIn(faulty).stream(),
                        post -> post.landed() && post.sent().client().equals("file"),
                        files ? 100 : 0),
                peak(
                        "repacks, at least",
                        faulty,
                        Metric.CATALOG_REPACKS_TOTAL,
                        files && shows(history, Measured.class) ? 1 : 0),
                count("outages of the bucket", history.all(BucketCut.class), _ -> true, 0),
                peak("  requests that failed, at least", faulty, Metric.STORE_BUCKET_FAILURES_TOTAL, bucket),
                peak("  bytes that only the bucket had, at one time", faulty, Metric.STORE_BUCKET_BYTES, bucket));
    }

    private static Count peak(String what, History history, Metric metric, long least) {
        return new Count(
                what,
                history.all(Measured.class)
                        .filter(seen -> seen.metric() == metric)
                        .mapToLong(Measured::value)
                        .max()
                        .orElse(0),
                least);
    }

    private static List<Count> ofClients(History history, Set<OptionalLoad> loads) {
        boolean ingest = loads.contains(OptionalLoad.INGEST);
        boolean sql = loads.contains(OptionalLoad.SQL) || shows(history, Inserted.class);
        boolean revocation = loads.contains(OptionalLoad.REVOCATION) || shows(history, Revoked.class);
        History faulty = sinceTheFirstFault(history);
        List<CommitFate> commits = CommitFate.allIn(faulty);
        List<Sent> landed = commits.stream()
                .filter(CommitFate::landed)
                .map(CommitFate::sent)
                .toList();
        return List.of(
                new Count("faults", faulty.all(Struck.class).count(), 4),
                count("commits acknowledged", landed.stream(), _ -> true, 500),
                count("  on a base", landed.stream(), sent -> sent.terms() == Terms.BASE, 3),
                count("  over later commits", landed.stream(), sent -> sent.terms() == Terms.READ, 3),
                count("  staged", landed.stream(), sent -> sent.added().count() > 512, 1),
                count("  restores", landed.stream(), sent -> sent.terms() == Terms.RESTORE, 1),
                count(
                        "  by Iceberg's client",
                        landed.stream(),
                        sent -> sent.client().equals("iceberg") && !isReplacement(sent),
                        1),
                count("    over compaction", landed.stream(), sent -> sent.terms() == Terms.OVER_COMPACTION, 0),
                count(
                        "  posts of events",
                        landed.stream(),
                        Coverage::isIngest,
                        ingest || faulty.all(Sent.class).anyMatch(Coverage::isIngest) ? 20 : 0),
                count(
                        "  replacements",
                        landed.stream(),
                        Coverage::isReplacement,
                        loads.contains(OptionalLoad.REPLACEMENTS) ? 2 : 0),
                count("commits refused", commits.stream(), CommitFate::wasRefused, 3),
                count("commits left in doubt", commits.stream(), CommitFate::isInDoubt, 0),
                count(
                        "commits resent",
                        commits.stream(),
                        commit -> commit.answers().size() > 1,
                        10),
                count("heads read", faulty.all(HeadSeen.class), _ -> true, 500),
                count("snapshots read in full", faulty.all(RowsSeen.class), _ -> true, 20),
                count(
                        "  by Iceberg's scan",
                        faulty.all(RowsSeen.class),
                        read -> read.client().equals("iceberg"),
                        1),
                count("queries answered", faulty.all(Selected.class), _ -> true, sql ? 5 : 0),
                count("inserts finished", faulty.all(Inserted.class), insert -> insert.status() == 200, sql ? 5 : 0),
                count("uses a minute after revocation", lateUses(history), _ -> true, revocation ? 5 : 0),
                count(
                        "copies sent once a refusal's cause was gone",
                        faulty.all(Mended.class),
                        _ -> true,
                        loads.contains(OptionalLoad.TWINS) ? 5 : 0),
                count(
                        "names inherited",
                        faulty.all(Inherited.class),
                        _ -> true,
                        (loads.contains(OptionalLoad.SUCCESSIONS) || loads.contains(OptionalLoad.STRICT_SUCCESSIONS))
                                ? 3
                                : 0),
                count("snapshots found expired", faulty.all(Probed.class), probe -> probe.status() == 410, 10),
                count("changes of a name", faulty.all(Named.class), _ -> true, 4),
                count("names looked up", faulty.all(NameSeen.class), _ -> true, 50),
                count("object races lost", faulty.all(Put.class), put -> put.status() == 409, 10),
                count("trespasses refused", faulty.all(Trespass.class), trespass -> trespass.status() == 403, 10));
    }

    private static History sinceTheFirstFault(History history) {
        long fromUs = history.all(Struck.class)
                .mapToLong(fault -> fault.span().beginUs())
                .min()
                .orElse(Long.MAX_VALUE);
        return history.from(fromUs);
    }

    public static List<Violation> shortfalls(History history, Set<OptionalLoad> loads) {
        return of(history, loads).stream()
                .filter(count -> count.done() < count.least())
                .map(count ->
                        Promise.EXERCISED.brokenBy("%s: %d of %d", count.what().strip(), count.done(), count.least()))
                .toList();
    }

    private static boolean isIngest(Sent sent) {
        return sent.terms() == Terms.POST && !sent.client().equals("succession");
    }

    private static boolean isReplacement(Sent sent) {
        return sent.client().equals("iceberg") && !sent.removed().isEmpty();
    }

    /** A saved record does not say which loads its run had. */
    private static boolean shows(History history, Class<? extends HistoryEvent> sign) {
        return history.all(sign).findAny().isPresent();
    }

    private static Stream<Used> lateUses(History history) {
        Map<String, List<Used>> uses = history.all(Used.class).collect(Collectors.groupingBy(Used::credential));
        return history.all(Revoked.class)
                .flatMap(revoked -> uses.getOrDefault(revoked.credential(), List.of()).stream()
                        .filter(use -> use.status() != HistoryEvent.SILENCE && RevocationCheck.isLate(use, revoked)));
    }

    private static <T> Count count(String what, Stream<T> items, Predicate<T> counts, long least) {
        return new Count(what, items.filter(counts).count(), least);
    }
}
