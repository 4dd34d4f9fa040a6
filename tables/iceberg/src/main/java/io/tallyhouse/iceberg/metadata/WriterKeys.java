package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The keys of a snapshot's summary by which a streaming writer knows its own commits. */
public final class WriterKeys {
    /** With their values, these tell one writer from another: Flink's and Spark's. */
    private static final List<String> KEYS =
            List.of("flink.job-id", "flink.operator-id", "spark.sql.streaming.queryId");

    /** Kafka Connect names the writer in the key itself. */
    private static final String CONNECT_OFFSETS = "kafka.connect.offsets.";

    private WriterKeys() {}

    static boolean isOne(String key) {
        return KEYS.contains(key) || key.startsWith(CONNECT_OFFSETS);
    }

    /** Empty unless the summary is a streaming writer's. */
    public static String writerId(Map<String, String> summary) {
        String identity = Stream.concat(
                        KEYS.stream().filter(summary::containsKey).map(key -> key + "=" + summary.get(key)),
                        summary.keySet().stream()
                                .filter(key -> key.startsWith(CONNECT_OFFSETS))
                                .sorted())
                .collect(Collectors.joining(" "));
        return identity.isEmpty()
                ? ""
                : Hashing.murmur3_128().hashString(identity, UTF_8).toString();
    }
}
