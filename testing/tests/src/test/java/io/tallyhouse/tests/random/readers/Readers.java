package io.tallyhouse.tests.random.readers;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Streams;
import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.FilterDraws;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Catalog;

/** Asks every reader for the whole table, and for what some random filters keep. */
public record Readers(Subject subject, Catalog engine, Dice dice) {
    static final int FILTERS = 16;

    /** At most one for each reader. */
    public List<String> faults(String when) {
        FilesReply listing = subject.list(ModelFilter.ALL);
        subject.python("load", NullNode.getInstance());
        List<ModelFilter> filters = filters(subject.contents(), subject.spec(), FILTERS);
        filters.stream()
                .flatMap(ModelFilter::checks)
                .forEach(check ->
                        subject.tally().count("checks of type " + check.column().kind()));
        Stream<Optional<String>> present = Stream.of(
                        new SqlReader("SQL", subject, "$t", subject.schema()),
                        new FilesReader(subject, listing),
                        new PlanReader(subject, listing),
                        new ClientReader(subject),
                        new JavaPlanReader(
                                subject, engine.loadTable(subject.table().name())),
                        new PyIcebergReader(subject, listing, PyIcebergReader.Depth.SCAN),
                        new PyIcebergReader(subject, listing, PyIcebergReader.Depth.PLAN))
                .map(reader -> new ReaderComparison(reader, subject.contents(), subject.tally(), when)
                        .firstFault(filters.subList(0, reader.filters())));
        return Streams.concat(present, pastFault(when), Stream.of(new PartitionCheck(subject, listing).firstFault()))
                .flatMap(Optional::stream)
                .toList();
    }

    /** An earlier snapshot is read with the columns that it had. */
    private Stream<Optional<String>> pastFault(String when) {
        return dice.some(1, List.copyOf(subject.history().keySet())).stream().map(snapshot -> {
            Contents past = subject.history().get(snapshot);
            Reader reader = new SqlReader(
                    "SQL's time travel", subject, "$t AT (VERSION => %d)".formatted(snapshot), past.schema());
            return new ReaderComparison(reader, past, subject.tally(), when)
                    .firstFault(filters(past, List.of(), 2).subList(1, 2))
                    .map(fault -> "at snapshot %d, %s".formatted(snapshot, fault));
        });
    }

    private List<ModelFilter> filters(Contents contents, List<SpecField> spec, int count) {
        return Stream.concat(
                        Stream.of(ModelFilter.ALL),
                        Stream.generate(new FilterDraws(dice, contents, spec)::draw)
                                .limit(count - 1))
                .toList();
    }
}
