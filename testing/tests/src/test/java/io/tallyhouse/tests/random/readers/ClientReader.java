package io.tallyhouse.tests.random.readers;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Pin;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.Subject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

record ClientReader(Subject subject) implements Reader {
    @Override
    public String name() {
        return "the Java client";
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        try (Pin pin = subject.table().pin(Duration.ofSeconds(45));
                CloseableIterable<Record> records = pin.rows(JavaForms.filter(filter))) {
            return Streams.stream(records)
                    .map(record -> (Row) JavaForms.read(subject.schema(), record))
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
