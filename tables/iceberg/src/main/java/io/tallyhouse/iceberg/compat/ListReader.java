package io.tallyhouse.iceberg.compat;

import java.util.regex.Pattern;

/**
 * Who asks for a guarded manifest list. Spark's requests to the catalog look like those of any Java program, but the AWS SDK
 * tells storage which Scala is on its class path. If a Spark is taken for something else, {@link GuardedCommits} refuses the
 * deletes that it may misjudge.
 */
public enum ListReader {
    /** Such as Trino or a Java program. It is given the plain list. */
    WITHOUT_SCALA,

    /** Flink's distribution, which cannot read {@link NullPartitionLists}, or a Spark before 4. Its files keep their specs. */
    OLDER_SCALA,

    MAYBE_SPARK;

    private static final Pattern UP_TO_2_12 = Pattern.compile("scala[/#]2\\.1[12]\\.");

    public static ListReader of(String userAgent) {
        if (userAgent.contains("aws-sdk-java/") && !userAgent.contains("scala")) {
            return WITHOUT_SCALA;
        }
        return UP_TO_2_12.matcher(userAgent).find() ? OLDER_SCALA : MAYBE_SPARK;
    }
}
