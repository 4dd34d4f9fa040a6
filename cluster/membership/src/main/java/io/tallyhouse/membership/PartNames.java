package io.tallyhouse.membership;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import io.tallyhouse.replication.Groups;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The replicated parts as an operator names them: {@code root}, {@code shard 3} and {@code store}. */
public final class PartNames {
    static final String ROOT = "root";
    static final String STORE = "store";
    private static final String SHARD = "shard ";

    private PartNames() {}

    static String ofGroup(int group) {
        return group == Groups.ROOT ? ROOT : SHARD + group;
    }

    /** As in {@code root, shards 1-3, 7, store}. */
    public static String together(Collection<String> parts) {
        RangeSet<Integer> shards = TreeRangeSet.create();
        parts.stream()
                .filter(part -> part.startsWith(SHARD))
                .map(part -> Integer.parseInt(part.substring(SHARD.length())))
                .forEach(shard -> shards.add(Range.closedOpen(shard, shard + 1)));
        String numbers = shards.asRanges().stream().map(PartNames::describe).collect(Collectors.joining(", "));
        return Stream.of(
                        parts.contains(ROOT) ? ROOT : "",
                        numbers.isEmpty() ? "" : (Ints.tryParse(numbers) == null ? "shards " : SHARD) + numbers,
                        parts.contains(STORE) ? STORE : "")
                .filter(each -> !each.isEmpty())
                .collect(Collectors.joining(", "));
    }

    private static String describe(Range<Integer> run) {
        int last = run.upperEndpoint() - 1;
        return run.lowerEndpoint() == last ? Integer.toString(last) : run.lowerEndpoint() + "-" + last;
    }
}
