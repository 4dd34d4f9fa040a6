package io.tallyhouse.catalog.protocol;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.RefRetention;
import io.tallyhouse.model.catalog.Retention;
import java.time.Duration;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/** Iceberg's other ways of saying what to keep, each of which is obeyed or refused. */
public final class Retentions {
    public static final long DEFAULT_MAX_AGE_MS = Duration.ofDays(7).toMillis();
    public static final long DEFAULT_MAX_SNAPSHOTS = 1000;

    /** As good as for ever, and safe to add to a time. */
    private static final long FOR_EVER = Duration.ofDays(1000 * 365).toMillis();

    private Retentions() {}

    public static Retention capped(Retention retention) {
        return Retention.newBuilder()
                .setMaxAgeMs(Math.clamp(retention.getMaxAgeMs(), 0, FOR_EVER))
                .setMinSnapshots(Math.clamp(retention.getMinSnapshots(), 0, FOR_EVER))
                .setMaxSnapshots(Math.clamp(retention.getMaxSnapshots(), 0, FOR_EVER))
                .build();
    }

    /** A tenant's retention that keeps whatever either of two would. */
    public static Retention longer(Retention one, Retention other) {
        long min = Math.max(one.getMinSnapshots(), other.getMinSnapshots());
        long max = larger(one.getMaxSnapshots(), other.getMaxSnapshots(), DEFAULT_MAX_SNAPSHOTS);
        return Retention.newBuilder()
                .setMaxAgeMs(larger(one.getMaxAgeMs(), other.getMaxAgeMs(), DEFAULT_MAX_AGE_MS))
                .setMinSnapshots(min)
                .setMaxSnapshots(max == 0 ? 0 : Math.max(min, max))
                .build();
    }

    private static long larger(long one, long other, long meaningOfZero) {
        return (other == 0 ? meaningOfZero : other) > (one == 0 ? meaningOfZero : one) ? other : one;
    }

    /** As in Iceberg, the branch overrides the table's properties, and nothing expires while collection is off. */
    public static Retention of(Definition definition, Retention byProperties) {
        RefRetention main = retentionOf(definition, SnapshotRef.MAIN_BRANCH);
        Retention.Builder retention = byProperties.toBuilder();
        if (main.hasMaxSnapshotAgeMs()) {
            retention.setMaxAgeMs(main.getMaxSnapshotAgeMs());
        }
        if (main.hasMinSnapshotsToKeep()) {
            retention.setMinSnapshots(main.getMinSnapshotsToKeep());
        }
        if (!Definitions.allowsExpiry(definition)) {
            retention.setMinSnapshots(FOR_EVER);
        }
        return capped(retention.build());
    }

    /** An age that an earlier release accepted may stay, or its table could not be altered. */
    public static void requireNoNewTagAge(Definition present, Definition next) {
        String age = next.getPropertiesMap().get(TableProperties.MAX_REF_AGE_MS);
        if (age != null && !age.equals(present.getPropertiesMap().get(TableProperties.MAX_REF_AGE_MS))) {
            throw ageRefused("property " + TableProperties.MAX_REF_AGE_MS);
        }
        for (String tag : next.getTagsMap().keySet()) {
            RefRetention wanted = retentionOf(next, tag);
            if (wanted.hasMaxRefAgeMs() && !wanted.equals(retentionOf(present, tag))) {
                throw ageRefused("a tag's max-ref-age-ms, or RETAIN,");
            }
        }
    }

    private static RuntimeException ageRefused(String what) {
        return Failure.INVALID.because(what + " is not supported: a tag stays until it is dropped");
    }

    private static RefRetention retentionOf(Definition definition, String ref) {
        return definition.getView().getRefRetentionOrDefault(ref, RefRetention.getDefaultInstance());
    }
}
