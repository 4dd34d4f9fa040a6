package io.tallyhouse.server.config;

import com.google.common.collect.Sets;
import io.tallyhouse.admission.AdmissionSettings;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.gateway.GatewaySettings;
import io.tallyhouse.iceberg.IcebergSettings;
import io.tallyhouse.ingest.IngestSettings;
import io.tallyhouse.maintenance.WorkerSettings;
import io.tallyhouse.membership.ClusterSettings;
import io.tallyhouse.postgres.PostgresSettings;
import io.tallyhouse.query.engine.EngineSettings;
import io.tallyhouse.query.service.QuerySettings;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.s3.S3Settings;
import io.tallyhouse.store.StoreSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every module's settings. */
public final class KnownSettings {
    public static final List<Setting<?>> ALL = Stream.of(
                    NodeSettings.ALL,
                    ClusterSettings.ALL,
                    AdmissionSettings.ALL,
                    ReplicationSettings.ALL,
                    StoreSettings.ALL,
                    S3Settings.ALL,
                    TableSettings.ALL,
                    HomeSettings.ALL,
                    GatewaySettings.ALL,
                    IcebergSettings.ALL,
                    IngestSettings.ALL,
                    QuerySettings.ALL,
                    PostgresSettings.ALL,
                    EngineSettings.ALL,
                    WorkerSettings.ALL)
            .flatMap(List::stream)
            .distinct()
            .sorted(Comparator.comparing(Setting::key))
            .toList();

    private KnownSettings() {}

    /** Refuses an unknown key or a bad value now, rather than when something first reads it. */
    static void check(Settings settings) {
        List<String> keys = ALL.stream().map(Setting::key).toList();
        for (String key : settings.given().keySet()) {
            if (AdmissionSettings.REMOVED.matcher(key).matches()) {
                throw new IllegalArgumentException(
                        "delete the setting '%s', which no longer exists: a node sizes its queues by itself"
                                .formatted(key));
            }
            if (!keys.contains(key)) {
                String nearest = keys.stream()
                        .min(Comparator.comparingInt(known -> difference(known, key)))
                        .orElseThrow();
                throw new IllegalArgumentException("unknown setting '%s'; the nearest is '%s'".formatted(key, nearest));
            }
        }
        ALL.forEach(settings::get);
    }

    private static int difference(String one, String other) {
        return Sets.symmetricDifference(letterPairs(one), letterPairs(other)).size();
    }

    private static Set<String> letterPairs(String text) {
        return IntStream.range(1, text.length())
                .mapToObj(end -> text.substring(end - 1, end + 1))
                .collect(Collectors.toSet());
    }
}
