package io.tallyhouse.torture.check;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.tallyhouse.torture.fault.Fault;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.DisksFull;
import io.tallyhouse.torture.history.HistoryEvent.Got;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Kept;
import io.tallyhouse.torture.history.HistoryEvent.Listed;
import io.tallyhouse.torture.history.HistoryEvent.NameSeen;
import io.tallyhouse.torture.history.HistoryEvent.Named;
import io.tallyhouse.torture.history.HistoryEvent.Passed;
import io.tallyhouse.torture.history.HistoryEvent.Probed;
import io.tallyhouse.torture.history.HistoryEvent.Put;
import io.tallyhouse.torture.history.HistoryEvent.Revoked;
import io.tallyhouse.torture.history.HistoryEvent.RowsSeen;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.HistoryEvent.Skipped;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Trespass;
import io.tallyhouse.torture.history.HistoryEvent.Tried;
import io.tallyhouse.torture.history.HistoryEvent.Unexpected;
import io.tallyhouse.torture.history.HistoryEvent.Used;
import io.tallyhouse.torture.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Judges a record. It never looks at how long anything took, only at what came before what. */
public final class Checker {
    private static final Set<Integer> OPEN_STATUSES = Set.of(HistoryEvent.SILENCE, 429, 500);

    private final History history;
    private final List<Violation> found = new ArrayList<>();

    private Checker(History history) {
        this.history = history;
    }

    public static List<Violation> violations(History history) {
        Checker checker = new Checker(history);
        checker.checkTables();
        checker.checkInserts();
        checker.checkTransactions();
        checker.checkRevocations();
        checker.checkNames();
        checker.checkObjects();
        checker.checkExpiry();
        checker.checkFullDisks();
        checker.checkSingleEvents();
        return checker.found;
    }

    private void checkTables() {
        List<CommitFate> all = CommitFate.allIn(history);
        all.forEach(this::checkResends);
        Map<String, List<CommitFate>> commits =
                all.stream().collect(groupingBy(commit -> commit.sent().table()));
        Map<String, List<HeadSeen>> heads = by(HeadSeen.class, HeadSeen::table);
        Map<String, List<Listed>> listed = by(Listed.class, Listed::table);
        boolean wasRebuilt =
                history.all(Struck.class).anyMatch(struck -> struck.fault().startsWith(Fault.REBUILD.name()));
        Map<String, List<Skipped>> skipped = wasRebuilt ? by(Skipped.class, Skipped::table) : Map.of();
        Map<String, List<RowsSeen>> reads = by(RowsSeen.class, RowsSeen::table);
        Map<String, List<Selected>> queries = by(Selected.class, Selected::table);
        Stream.of(commits.keySet(), heads.keySet(), reads.keySet())
                .flatMap(Set::stream)
                .distinct()
                .forEach(table -> {
                    List<CommitFate> own = commits.getOrDefault(table, List.of());
                    HighWater known = new OrderCheck(
                                    own,
                                    heads.getOrDefault(table, List.of()),
                                    listed.getOrDefault(table, List.of()),
                                    skipped.getOrDefault(table, List.of()),
                                    found::add)
                            .run();
                    ContentCheck contents = new ContentCheck(own, found::add);
                    reads.getOrDefault(table, List.of()).forEach(contents::check);
                    queries.getOrDefault(table, List.of())
                            .forEach(query -> contents.check(
                                    query, known.before(query.span().beginUs())));
                });
    }

    private void checkResends(CommitFate commit) {
        if (commit.answers().stream().anyMatch(answer -> answer.status() > 500)) {
            found.add(Promise.SOUND.brokenBy("a commit got a status above 500: %s", commit));
        }
        commit.success().ifPresent(first -> {
            if (commit.finalRefusal().isPresent()) {
                found.add(Promise.REFUSED.brokenBy("%s was both refused and applied", commit));
            }
            for (Answered other : commit.answers()) {
                boolean differs = other.status() == 200
                        ? other.snapshotId() != first.snapshotId()
                        : first.span().isBefore(other.span()) && !OPEN_STATUSES.contains(other.status());
                if (differs) {
                    found.add(Promise.RESENDS.brokenBy("%s followed %s", other, first));
                }
            }
        });
    }

    private void checkInserts() {
        Map<String, List<Selected>> queries = by(Selected.class, Selected::table);
        by(Inserted.class, Inserted::table)
                .forEach((table, inserts) ->
                        queries.getOrDefault(table, List.of()).forEach(new InsertCheck(inserts, found::add)::check));
    }

    private void checkTransactions() {
        Map<String, List<Selected>> queries = by(Selected.class, Selected::table);
        by(Passed.class, Passed::table)
                .forEach((table, passes) ->
                        new TransactionCheck(passes, queries.getOrDefault(table, List.of()), found::add).run());
    }

    private void checkRevocations() {
        Map<String, List<Used>> uses = by(Used.class, Used::credential);
        history.all(Revoked.class)
                .forEach(revoked -> new RevocationCheck(
                                revoked, uses.getOrDefault(revoked.credential(), List.of()), found::add)
                        .run());
    }

    private void checkNames() {
        Map<String, List<Named>> changes = by(Named.class, Named::name);
        by(NameSeen.class, NameSeen::name)
                .forEach((name, lookups) ->
                        new NameCheck(changes.getOrDefault(name, List.of()), lookups, found::add).run());
    }

    private void checkObjects() {
        Map<String, List<Got>> gets = by(Got.class, Got::key);
        by(Put.class, Put::key)
                .forEach((key, puts) -> new ObjectCheck(puts, gets.getOrDefault(key, List.of()), found::add).run());
    }

    private void checkExpiry() {
        for (List<Probed> probes : by(Probed.class, probe -> probe.table() + "/" + probe.snapshotId())
                .values()) {
            probes.stream()
                    .filter(probe -> probe.status() == 410)
                    .min(comparingLong(probe -> probe.span().endUs()))
                    .ifPresent(gone -> probes.stream()
                            .filter(probe ->
                                    probe.status() == 200 && gone.span().isBefore(probe.span()))
                            .forEach(probe -> found.add(Promise.EXPIRED.brokenBy("%s followed %s", probe, gone))));
        }
    }

    /** By the second half, writes have long been failing. */
    private void checkFullDisks() {
        history.all(DisksFull.class).forEach(full -> {
            Span span = full.span();
            for (Class<? extends HistoryEvent> read : List.of(HeadSeen.class, NameSeen.class)) {
                if (history.all(read)
                        .map(HistoryEvent::span)
                        .noneMatch(seen ->
                                seen.beginUs() > (span.beginUs() + span.endUs()) / 2 && seen.endUs() < span.endUs())) {
                    found.add(
                            Promise.FULL_DISKS.brokenBy("no %s in the second half of %s", read.getSimpleName(), full));
                }
            }
        });
    }

    private void checkSingleEvents() {
        history.all(Kept.class)
                .filter(read -> !read.failure().isEmpty() && read.span().endUs() < read.untilUs())
                .forEach(read -> found.add(Promise.PINNED.brokenBy("%s", read)));
        history.all(Selected.class)
                .filter(read -> read.count() != read.rows().count())
                .forEach(read -> found.add(
                        Promise.WHOLE.brokenBy("a query of %s at %s has rows twice", read.table(), read.span())));
        history.all(Trespass.class)
                .filter(trespass -> trespass.status() / 100 == 2)
                .forEach(trespass -> found.add(Promise.TENANTS.brokenBy("%s", trespass)));
        history.all(Tried.class)
                .filter(tried ->
                        tried.granted() ? tried.status() != 200 : (tried.status() != 403 && tried.status() != 404))
                .forEach(tried -> found.add(Promise.GRANTS.brokenBy("%s", tried)));
        history.all(Unexpected.class).forEach(event -> found.add(Promise.SOUND.brokenBy("%s", event)));
    }

    private <E extends HistoryEvent> Map<String, List<E>> by(Class<E> kind, Function<E, String> key) {
        return history.all(kind).collect(groupingBy(key));
    }
}
