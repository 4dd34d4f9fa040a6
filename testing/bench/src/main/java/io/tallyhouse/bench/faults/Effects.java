package io.tallyhouse.bench.faults;

import io.tallyhouse.bench.faults.Ordeal.Course;
import io.tallyhouse.bench.faults.Ordeal.Stretch;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * What an ordeal did to commits, and whether that is within the targets.
 *
 * @param slowFollower on the shards that the slow node followed
 * @param slowLeader on those that it led, which have no target
 * @param besideDeath on the shards that the dead node did not lead
 * @param besideRebuild on the same shards, which it does not get back
 */
public record Effects(
        Latency quiet,
        Latency slowFollower,
        Latency slowLeader,
        long outageMs,
        Latency besideDeath,
        Latency rebuilding,
        Latency besideRebuild,
        double rebuildSeconds) {
    private static final double SLOW_DISK_FACTOR = 1.5;
    private static final double REBUILD_FACTOR = 2;
    private static final long OUTAGE_MS = 1_500;

    public static Effects of(TimedRun run, Course course) {
        Predicate<Integer> ledWhenSlow = course.ledWhenSlow()::contains;
        Predicate<Integer> neverLed = shard -> !course.ledAtDeath().contains(shard);
        return new Effects(
                latency(run, course.quiet(), _ -> true),
                latency(run, course.slow(), ledWhenSlow.negate()),
                latency(run, course.slow(), ledWhenSlow),
                course.outage().toMillis(),
                latency(run, course.dead(), neverLed),
                latency(run, course.rebuild(), _ -> true),
                latency(run, course.rebuild(), neverLed),
                (course.rebuild().toNanos() - course.rebuild().fromNanos()) / 1e9);
    }

    public void print(PrintWriter out) {
        WriterReport.line(out, "quiet", quiet);
        WriterReport.line(out, "slow follower", slowFollower + against(slowFollower, SLOW_DISK_FACTOR));
        WriterReport.line(out, "slow leader", slowLeader);
        WriterReport.line(
                out, "death", "its tables committed again after " + outageMs + " ms" + verdict(outageMs <= OUTAGE_MS));
        WriterReport.line(out, "other tables", besideDeath + verdict(besideDeath.misses() == 0));
        WriterReport.line(out, "rebuilding", rebuilding + against(rebuilding, REBUILD_FACTOR));
        WriterReport.line(out, "other tables", besideRebuild);
        WriterReport.line(out, "", String.format(Locale.ROOT, "whole after %.0f s", rebuildSeconds));
    }

    private String against(Latency struck, double factor) {
        double ratio = struck.p99Ms() / quiet.p99Ms();
        return String.format(Locale.ROOT, ", %.2f times the quiet p99%s", ratio, verdict(ratio <= factor));
    }

    private static String verdict(boolean met) {
        return met ? ": within the target" : ": OVER THE TARGET";
    }

    private static Latency latency(TimedRun run, Stretch stretch, Predicate<Integer> shards) {
        return run.writers()
                .commitTimes()
                .of(commit -> commit.dueNanos() >= stretch.fromNanos()
                        && commit.dueNanos() < stretch.toNanos()
                        && shards.test(run.fleet().tables().get(commit.table()).shard()));
    }
}
