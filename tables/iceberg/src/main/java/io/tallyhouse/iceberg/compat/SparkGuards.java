package io.tallyhouse.iceberg.compat;

import com.google.common.base.Enums;
import io.tallyhouse.model.Failure;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * How far what a client is shown departs from the plain metadata, so that Spark 4.1 with Iceberg 1.12 gives right
 * answers. Spark's requests look like those of any other user of Iceberg's Java library, so all of them are offered guards unless
 * they ask not to be, and {@link ListReader} tells them apart later. See journal/design/spark-guards.md.
 */
public enum SparkGuards {
    NONE,

    /** The metadata lists {@link VoidSpecs}, so that Spark tests each row itself. */
    SELECTS,

    /** The snapshots also have guarded manifests: see {@link GuardedEntries} and {@link NullPartitionLists}. */
    ALL;

    public static final String HEADER = "Tallyhouse-Spark-Guards";

    /** Those that a request asks for, or else those that its sender needs. */
    static SparkGuards of(Function<String, Optional<String>> headers, boolean mayWrite) {
        return headers.apply(HEADER).map(SparkGuards::parse).orElseGet(() -> {
            if (!JavaLibrary.isNamedIn(headers)) {
                return NONE;
            }
            return mayWrite ? ALL : SELECTS;
        });
    }

    public boolean coverManifests() {
        return this == ALL;
    }

    private static SparkGuards parse(String value) {
        return Enums.getIfPresent(SparkGuards.class, value.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> Failure.INVALID.because(HEADER + " is 'all', 'selects' or 'none'"));
    }
}
