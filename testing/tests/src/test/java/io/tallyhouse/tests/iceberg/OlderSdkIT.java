package io.tallyhouse.tests.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.runtime.ChildJvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Iceberg 1.8 and 1.9 ship AWS SDK 2.29, which takes the ETag of a PutObject for an MD5. */
class OlderSdkIT {
    private static final Path BUNDLE = Path.of("target", "iceberg-aws-bundle-1.9.2.jar");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void itWritesAndReads() throws IOException, InterruptedException {
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        Table table = Clicks.create(tenant, "events");
        StorageKeys keys =
                StorageKeys.parse(tenant.rest().get(tenant.route(table.name()).to("credentials")));
        ProcessBuilder builder = ChildJvm.builder(ChildJvm.command(List.of("-Duser.home=target"), OlderSdkCalls.class))
                .redirectErrorStream(true);
        builder.command().addAll(List.of(keys.endpoints().getFirst().toString(), keys.region(), table.location()));
        builder.environment()
                .putAll(Map.of(
                        "CLASSPATH", withOnlyTheOlderSdk(),
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "KEY_ID", keys.credentials().accessKeyId(),
                        "KEY_SECRET", keys.credentials().secretAccessKey(),
                        "KEY_TOKEN", keys.credentials().sessionToken()));

        Process calls = builder.start();
        String output = new String(calls.getInputStream().readAllBytes(), UTF_8);

        assertThat(calls.waitFor()).as(output).isZero();
    }

    private static String withOnlyTheOlderSdk() {
        Stream<String> others = ChildJvm.classPath().stream()
                .map(Path::toString)
                .filter(entry -> !entry.contains("awssdk") && !entry.contains("iceberg-aws"));
        return Stream.concat(Stream.of(BUNDLE.toString()), others).collect(Collectors.joining(File.pathSeparator));
    }
}
