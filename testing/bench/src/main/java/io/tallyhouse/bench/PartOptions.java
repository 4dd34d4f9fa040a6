package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Workload;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For several generators that share one load. */
final class PartOptions {
    private static final Pattern FRACTION = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Send part I of a load that N generators share. Give all the same other options.")
    String fraction = "1/1";

    @Option(
            names = "--start-at",
            paramLabel = "T",
            description = "When the warm-up starts, in seconds since 1970, as from `date +%%s`.")
    @Nullable
    Long startSecond;

    Part part() {
        Matcher matcher = FRACTION.matcher(fraction);
        Preconditions.checkArgument(matcher.matches(), "--part must look like 1/3");
        return new Part(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    void check(boolean clusterIsNamed) {
        Preconditions.checkArgument(
                part().of() == 1 || (clusterIsNamed && startSecond != null),
                "--part needs a cluster and --start-at, the same for all parts");
        checkNotLate();
    }

    /** Call when all is prepared. */
    RunClock clock(Workload workload) {
        checkNotLate();
        return startSecond == null
                ? RunClock.startingSoon(workload)
                : RunClock.startingAt(Instant.ofEpochSecond(startSecond));
    }

    private void checkNotLate() {
        long now = Instant.now().getEpochSecond();
        if (startSecond != null && now >= startSecond) {
            throw new IllegalArgumentException(
                    "--start-at passed %d s ago; allow more time to prepare".formatted(now - startSecond));
        }
    }
}
