package io.tallyhouse.bench.scale;

import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.steady.Everyday;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the scale benchmark found.
 *
 * @param p99Ratio the last stage's p99 over the first's
 * @param idleP99Ratio the p99 of first commits to idle tables, over that of the busy tables meanwhile
 */
public record ScaleResults(
        String caveat,
        Seeding seeding,
        List<ScaleStage> stages,
        double p99Ratio,
        IdleTables.Result idleTables,
        double idleP99Ratio,
        @Nullable Restart restart,
        Everyday.@Nullable Result everyday,
        @Nullable LargestTable largestTable) {
    public static final String CAVEAT = "Seeded entries name files that were never uploaded; their tables have"
            + " compaction.enabled=false and are not audited. Dropped tables had no files. Timed commits name real files.";

    /**
     * @param bytesPerSnapshot in one copy, with the snapshot's file and request key, and its share of its table's rows
     */
    public record Seeding(
            Size size, long snapshots, long secondsOnTables, long secondsOnDroppedTables, long bytesPerSnapshot) {
        public static Seeding of(Growth growth, long bytesOfTables) {
            long snapshots = growth.size().snapshots();
            return new Seeding(
                    growth.size(),
                    snapshots,
                    growth.timeOnTables().toSeconds(),
                    growth.timeOnDroppedTables().toSeconds(),
                    bytesOfTables / snapshots);
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%,d tables with %,d snapshots in %d s, %,d dropped in %d s; %,d bytes a snapshot with its file",
                    size.tables(),
                    snapshots,
                    secondsOnTables,
                    size.droppedTables(),
                    secondsOnDroppedTables,
                    bytesPerSnapshot);
        }
    }

    public static ScaleResults of(
            Seeding seeding,
            List<ScaleStage> stages,
            IdleTables.Result idle,
            @Nullable Restart restart,
            Everyday.@Nullable Result everyday,
            @Nullable LargestTable largest) {
        double lastP99Ms = stages.getLast().writers().commit().p99Ms();
        return new ScaleResults(
                CAVEAT,
                seeding,
                stages,
                lastP99Ms / stages.getFirst().writers().commit().p99Ms(),
                idle,
                idle.firstCommit().p99Ms() / lastP99Ms,
                restart,
                everyday,
                largest);
    }

    public boolean passed() {
        return stages.stream().allMatch(ScaleStage::passed)
                && idleTables.check().passed()
                && (everyday == null || everyday.passed())
                && (largestTable == null || largestTable.passed());
    }

    public void print(PrintWriter out) {
        stages.forEach(stage -> stage.print(out));
        WriterReport.line(out, "idle check", idleTables.check());
        if (everyday != null) {
            out.printf("%nThe everyday load%n");
            everyday.print(out);
        }
        if (largestTable != null) {
            largestTable.print(out);
        }
        out.printf("%n%s%n", caveat);
        WriterReport.line(out, "seeded", seeding);
        WriterReport.line(out, "catalog", stages.getLast().census());
        for (ScaleStage stage : stages) {
            WriterReport.line(
                    out,
                    String.format(Locale.ROOT, "size %.3f", stage.factor()),
                    stage.writers().commit());
        }
        WriterReport.line(
                out,
                "restart",
                restart == null ? "not tried on a given cluster, nor was its page cache emptied" : restart);
        WriterReport.line(out, "idle tables", idleTables.firstCommit());
        WriterReport.line(
                out,
                "p99 ratios",
                String.format(Locale.ROOT, "%.2f grown to empty, %.2f idle to busy", p99Ratio, idleP99Ratio));
    }
}
