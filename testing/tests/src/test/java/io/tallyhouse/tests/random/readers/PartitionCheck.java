package io.tallyhouse.tests.random.readers;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.model.Values;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every row is in the partition that the specification gives it, since other engines prune by their own transforms. */
record PartitionCheck(Subject subject, FilesReply listing) {
    Optional<String> firstFault() {
        return listing.data().stream().flatMap(this::faults).findFirst();
    }

    private Stream<String> faults(DescribedFile data) {
        JsonNode fields = listing.fieldsOf(data.specId());
        return IntStream.range(0, fields.size())
                .boxed()
                .flatMap(position -> subject.partitioning(fields.get(position)).stream()
                        .flatMap(field -> faults(data, field, data.partition().get(position))));
    }

    private Stream<String> faults(DescribedFile data, SpecField field, JsonNode value) {
        Type type = field.transform().resultType(field.source().type());
        String filed = Values.show(type, JsonForms.read(type, value));
        subject.tally().count("partition values of " + field.transform().name());
        return subject.files().rows(subject.contents(), data, List.of()).stream()
                .filter(row -> !Values.show(type, field.of(row)).equals(filed))
                .map(row -> "the %s of row %d is %s, and it is filed under %s"
                        .formatted(field, row.id(), Values.show(type, field.of(row)), filed));
    }
}
