package io.tallyhouse.tests.random.readers;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Values;
import io.tallyhouse.tests.random.subject.Faults;
import io.tallyhouse.tests.random.subject.StepCounts;
import java.util.List;
import java.util.Optional;

/** Holds one reader to the model. */
record ReaderComparison(Reader reader, Contents contents, StepCounts tally, String when) {
    private static final int ROWS_SHOWN = 4;

    /** What went wrong for the first filter that fails, cut down to its smallest part that does. */
    Optional<String> firstFault(List<ModelFilter> filters) {
        for (ModelFilter filter : filters) {
            Optional<String> fault = fault(filter);
            if (fault.isPresent()) {
                return firstFault(filter.parts()).or(() -> fault);
            }
        }
        return Optional.empty();
    }

    private Optional<String> fault(ModelFilter filter) {
        if (isLeftOut(reader.excuse(filter))) {
            return Optional.empty();
        }
        try {
            return differences(filter, shown(reader.rows(filter)));
        } catch (RuntimeException failed) {
            return isLeftOut(reader.excuse(failed))
                    ? Optional.empty()
                    : Optional.of("%s fails on %s: %s".formatted(reader.name(), filter, Faults.describe(failed)));
        }
    }

    private boolean isLeftOut(Optional<String> excuse) {
        excuse.ifPresent(why -> tally.count("filters left out for %s: %s".formatted(reader.name(), why)));
        return excuse.isPresent();
    }

    private Optional<String> differences(ModelFilter filter, Multiset<String> found) {
        Multiset<String> kept = shown(contents.rows(reader.logic(), filter));
        Multiset<String> undecided = shown(contents.rows().stream()
                .filter(row -> reader.isUndecided(filter, row))
                .toList());
        Multiset<String> needed = Multisets.difference(kept, undecided);
        tally.count("filters through %s %s".formatted(reader.name(), when));
        tally.add("rows through " + reader.name(), needed.size());
        if (!undecided.isEmpty()) {
            tally.add("rows left undecided for " + reader.name(), undecided.size());
        }
        String lines = lines("lacks", Multisets.difference(needed, found))
                + lines("adds ", Multisets.difference(found, Multisets.union(kept, undecided)));
        return lines.isEmpty()
                ? Optional.empty()
                : Optional.of("%s is wrong on %s%s".formatted(reader.name(), filter, lines));
    }

    private Multiset<String> shown(List<Row> rows) {
        return TreeMultiset.create(Lists.transform(rows, row -> Values.show(contents.schema(), reader.blurred(row))));
    }

    private static String lines(String verb, Multiset<String> rows) {
        return rows.stream()
                .limit(ROWS_SHOWN)
                .map(row -> "\n      " + verb + " " + row)
                .collect(joining());
    }
}
