package io.tallyhouse.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.transport.Transport;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a table's large renderings to the node that ranks highest for it. Nodes may disagree on which are up, but each asks only one
 * that outranks it, so no request goes round in a circle.
 *
 * @param willing the ids of the nodes that may be given work
 */
public record ChosenRenderer(Transport transport, Supplier<Collection<String>> willing) implements OtherRenderers {
    @Override
    public boolean render(TableId table, String listPath) {
        String chosen = Stream.concat(
                        Stream.of(transport.self()),
                        willing.get().stream().filter(node -> VisitRelay.reaches(transport, node)))
                .max(Comparator.comparingLong(node ->
                        Hashing.murmur3_128().hashString(table + node, UTF_8).asLong()))
                .orElseThrow();
        try {
            return !chosen.equals(transport.self())
                    && VisitRelay.await(VisitRelay.ask(transport, chosen, table, listPath, ""))
                            .isPresent();
        } catch (RequestException _) {
            // Rendering it here finds the cause again, unless that lay with the other node.
            return false;
        }
    }
}
