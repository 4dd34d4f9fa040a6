package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.transport.Transport;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whom an offer goes to. {@code RolesIT} shows that one arrives. */
class ChoreOffersTest {
    private static final URI URL = URI.create("http://127.0.0.1");
    private static final ClusterMap MAP = new ClusterMap(
            1,
            Stream.concat(
                            Stream.of(node("catalog", Role.CATALOG)),
                            IntStream.range(0, 50).mapToObj(number -> node("worker" + number, Role.WORKER)))
                    .toList(),
            Map.of(),
            List.of(),
            true);

    private final Set<String> down = new HashSet<>();

    @Test
    void freshWorkStaysOnItsNodeAndOldWorkGoesToAFewMore() {
        assertThat(offered("worker7", Duration.ofSeconds(1))).containsExactly("worker7");
        assertThat(offered("worker7", Duration.ofSeconds(2))).hasSize(2).startsWith("worker7");
        assertThat(offered("worker7", Duration.ofHours(1)))
                .hasSize(4)
                .doesNotHaveDuplicates()
                .doesNotContain("catalog");
    }

    @Test
    void aNodeThatIsNoWorkerKeepsToOneThatIsUp() {
        List<String> usual = offered("catalog", Duration.ZERO);
        assertThat(usual).hasSize(1).doesNotContain("catalog").isEqualTo(offered("catalog", Duration.ZERO));

        down.addAll(usual);
        assertThat(offered("catalog", Duration.ZERO)).hasSize(1).doesNotContainAnyElementsOf(usual);

        MAP.nodes().forEach(node -> down.add(node.id()));
        assertThat(offered("catalog", Duration.ofHours(1))).isEmpty();
    }

    private List<String> offered(String self, Duration waited) {
        List<String> recipients = new ArrayList<>();
        Transport transport = Reflection.newProxy(Transport.class, (_, method, arguments) -> switch (method.getName()) {
            case "self" -> self;
            case "isConnected" -> !down.contains((String) arguments[0]);
            case "send" -> recipients.add((String) arguments[0]);
            default -> throw new UnsupportedOperationException(method.getName());
        });
        new ChoreOffers(transport, Reflection.newProxy(Cluster.class, (_, _, _) -> MAP)).due(Chore.COLLECT, 3, waited);
        return recipients;
    }

    private static ClusterNode node(String id, Role role) {
        return new ClusterNode(id, Set.of(role), "127.0.0.1:1", URL, URL);
    }
}
