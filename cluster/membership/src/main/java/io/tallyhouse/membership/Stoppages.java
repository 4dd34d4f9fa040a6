package io.tallyhouse.membership;

import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import io.tallyhouse.membership.root.StoredMaps;
import io.tallyhouse.membership.wire.StoppedParts;
import io.tallyhouse.model.Stoppage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Puts stoppages into words, and onto the wire. */
final class Stoppages {
    private record Reason(Stoppage.Cause cause, List<String> nodes, List<String> unproven) {
        static Reason of(Stoppage stoppage) {
            return new Reason(
                    stoppage.cause(),
                    Ordering.natural().sortedCopy(stoppage.nodes()),
                    Ordering.natural().sortedCopy(stoppage.unproven()));
        }

        String explain(List<String> parts) {
            return new Stoppage(
                            (parts.size() > 1 ? "each of " : "") + PartNames.together(parts), cause, nodes, unproven)
                    .explanation();
        }
    }

    private Stoppages() {}

    /** One paragraph for all the parts that have one reason. Where nodes differ about a part, the gravest cause counts. */
    static List<String> explain(List<Stoppage> seen) {
        Map<String, Reason> byPart = new TreeMap<>();
        seen.forEach(stoppage -> byPart.merge(
                stoppage.part(), Reason.of(stoppage), BinaryOperator.maxBy(Comparator.comparing(Reason::cause))));
        Map<Reason, List<String>> byReason = new LinkedHashMap<>();
        byPart.forEach((part, reason) ->
                byReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(part));
        return byReason.entrySet().stream()
                .map(each -> each.getKey().explain(each.getValue()))
                .toList();
    }

    static ByteString encode(List<Stoppage> stoppages) {
        StoppedParts.Builder encoded = StoppedParts.newBuilder();
        stoppages.forEach(stoppage -> encoded.addPartsBuilder()
                .setPart(stoppage.part())
                .setCause(stoppage.cause().name())
                .addAllNodes(stoppage.nodes())
                .addAllUnproven(stoppage.unproven()));
        return encoded.build().toByteString();
    }

    static List<Stoppage> decode(ByteString encoded) {
        return StoredMaps.parse(StoppedParts.parser(), encoded).getPartsList().stream()
                .map(part -> new Stoppage(
                        part.getPart(),
                        Stoppage.Cause.valueOf(part.getCause()),
                        part.getNodesList(),
                        part.getUnprovenList()))
                .toList();
    }
}
