package io.tallyhouse.engines.kit;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTCompatibilityKitViewCatalogTests;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.slf4j.LoggerFactory;

/**
 * Runs every test of the kit. The table in the manual is the only list of exclusions: a test that it names must end
 * with the words that it quotes, and any other must pass.
 */
class KitIT {
    private static final Path MANUAL = Path.of("../../../docs/guides/engines.md");
    private static final Pattern EXCLUSION =
            Pattern.compile("(?m)^\\| `((?:tables|views)\\.[^`]+)` \\|.*\\| `([^`]+)` \\|$");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final Outcomes OUTCOMES = new Outcomes();

    private static String manual;
    private static Map<String, String> excluded;

    @BeforeAll
    static void runTheKit() throws IOException {
        manual = Files.readString(MANUAL);
        excluded = EXCLUSION.matcher(manual).results().collect(toMap(row -> row.group(1), row -> row.group(2)));

        TestNode node = CLUSTER.nodes().getFirst();
        System.setProperty("uri", node.url().toString());
        // The server hands out all of these. Should it not, the SDK still looks nowhere else.
        System.setProperty("aws.endpointUrl", node.s3Url().toString());
        System.setProperty("aws.region", "us-east-1");
        System.setProperty("aws.accessKeyId", "none");
        System.setProperty("aws.secretAccessKey", "none");
        // Many of the tests provoke errors, which the client logs with stack traces.
        ((Logger) LoggerFactory.getLogger("org.apache.iceberg")).setLevel(Level.OFF);
        run(TableKit.class, "tables");
        run(RESTCompatibilityKitViewCatalogTests.class, "views");
    }

    /** The kit cleans up before each test and not after, but each of its classes insists on a clean start. */
    private static void run(Class<?> tests, String tenantName) {
        TenantCredentials tenant = CLUSTER.admin().createTenant(tenantName);
        System.setProperty("warehouse", tenant.name());
        System.setProperty("credential", tenant.clientId() + ":" + tenant.clientSecret());
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectClass(tests))
                                .configurationParameter("rck.local", "false")
                                .build(),
                        OUTCOMES);
    }

    @TestFactory
    Stream<DynamicTest> eachTestEndsAsTheManualSays() {
        return OUTCOMES.byName().entrySet().stream()
                .map(test -> dynamicTest(test.getKey(), () -> {
                    String words = excluded.get(test.getKey());
                    if (words != null) {
                        assertThat(test.getValue()).as(test.getKey()).isPresent();
                        assertThat(test.getValue().get()).as(test.getKey()).hasStackTraceContaining(words);
                    } else if (test.getValue().isPresent()) {
                        Throwable problem = test.getValue().get();
                        throw new AssertionError(test.getKey() + ": " + problem, problem);
                    }
                }));
    }

    @Test
    void theManualCountsTheTestsAndNamesNoOthers() {
        int all = OUTCOMES.byName().size();
        assertThat(OUTCOMES.byName().keySet()).containsAll(excluded.keySet());
        String count = "%d of the kit's %d tests pass".formatted(all - excluded.size(), all);
        assertThat(manual.contains(count)).as("the manual says that %s", count).isTrue();
    }
}
