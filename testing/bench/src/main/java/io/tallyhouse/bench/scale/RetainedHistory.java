package io.tallyhouse.bench.scale;

import com.google.common.collect.Lists;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Stagger;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/**
 * Gives new tables the 1,000 snapshots that busy ones retain, so that each commit of a run expires one. Where the run's
 * expiry will pass, the snapshots hold real files that have since been replaced, so that it frees as many as it writes.
 */
public final class RetainedHistory {
    public static final int SNAPSHOTS = 1000;

    /** As many files as a typical compaction replaces. */
    private static final int APPENDS_PER_CYCLE = 6;

    private static final int FILES_PER_CYCLE = APPENDS_PER_CYCLE * Stagger.FILES_PER_COMMIT;

    /** The first few are expired already, which leaves room for the appends before the earliest replacement. */
    private static final int LAST_ID = SNAPSHOTS + APPENDS_PER_CYCLE;

    /** With more, a cycle would have no room for its own snapshots. */
    private static final int MOST_FILES_PER_SNAPSHOT = FILES_PER_CYCLE / (APPENDS_PER_CYCLE + 1);

    /** Above those of any run's files. */
    private static final int FIRST_SERIAL = 1 << 30;

    /** It adds no file, which is far quicker. Its summary makes up for the counts and log entry that a load then lacks. */
    private static final SnapshotDraft FILLER = SnapshotDraft.newBuilder()
            .setOperation(Operation.APPEND)
            .putSummary("seeded", "-".repeat(220))
            .build();

    /** Appends from that index on, and the snapshot that replaces their files. */
    private record Cycle(int firstAppend, long replacedAtId) {}

    private final SplittableRandom random;
    private final List<Plan.Entry> appends = new ArrayList<>();

    private RetainedHistory(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Call before any of the plan's commits. The tables are left with no rows. */
    public static void seed(Target target, CatalogPeer peer, Fleet fleet, Plan plan) {
        RetainedHistory history = new RetainedHistory(plan.workload().seed());
        Map<Integer, List<Cycle>> cycles = IntStream.range(0, plan.commits())
                .mapToObj(plan::commit)
                .collect(Collectors.groupingBy(
                        Plan.Entry::table, Collectors.collectingAndThen(Collectors.toList(), history::drawCycles)));
        Writers writers = new Writers(
                target, fleet, new Plan(plan.workload(), history.appends, plan::file), new Writers.Style(true, false));
        Seeder seeder = new Seeder(peer);
        Parallel.forEach(
                "Seeding busy tables' snapshots",
                fleet.tables().size(),
                4 * Parallel.callers(),
                target.progress(),
                index -> {
                    Table table = fleet.tables().get(index).table();
                    TableId id = TableId.fromUuid(table.uuid()).orElseThrow();
                    long headId = 0;
                    for (Cycle cycle : cycles.getOrDefault(index, List.of())) {
                        seeder.repeat(id, FILLER, headId, cycle.replacedAtId() - APPENDS_PER_CYCLE - 1);
                        writers.write(cycle.firstAppend(), cycle.firstAppend() + APPENDS_PER_CYCLE);
                        headId = removeFiles(table);
                    }
                    seeder.repeat(id, FILLER, headId, LAST_ID);
                });
    }

    /** Takes all of one table's commits. */
    private List<Cycle> drawCycles(List<Plan.Entry> commits) {
        IntSummaryStatistics files = commits.stream()
                .filter(commit -> !commit.isHistory())
                .mapToInt(commit -> Math.min(commit.files(), MOST_FILES_PER_SNAPSHOT))
                .summaryStatistics();
        List<Cycle> cycles = new ArrayList<>();
        if (files.getSum() == 0) {
            return cycles;
        }
        double commitsPerCycle = FILES_PER_CYCLE / files.getAverage();
        double first = commits.size() - files.getCount() + random.nextDouble(commitsPerCycle);
        for (double expired = first; expired < Math.min(commits.size(), SNAPSHOTS - 1); expired += commitsPerCycle) {
            // The table's next commit after that many makes this snapshot its oldest.
            cycles.add(new Cycle(appends.size(), LAST_ID - SNAPSHOTS + 2 + (long) expired));
            for (int append = 0; append < APPENDS_PER_CYCLE; append++) {
                appends.add(new Plan.Entry(
                        -1,
                        commits.getFirst().table(),
                        FIRST_SERIAL + appends.size() * Stagger.FILES_PER_COMMIT,
                        Stagger.FILES_PER_COMMIT));
            }
        }
        return cycles;
    }

    /** Compaction may get to them first, and its output then goes in their place. */
    private static long removeFiles(Table table) {
        while (true) {
            FileListing live = table.files();
            try {
                return table.commit(Commit.replace(List.of(), Lists.transform(live.dataFiles(), DataFile::location))
                        .readAt(live.snapshotId()));
            } catch (RequestException refused) {
                if (refused.failure() != Failure.CONFLICT) {
                    throw refused;
                }
            }
        }
    }
}
