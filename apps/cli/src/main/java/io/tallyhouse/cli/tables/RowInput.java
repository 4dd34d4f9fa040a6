package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.client.Table;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.EventReader;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.events.EventOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import picocli.CommandLine.Parameters;

/** Rows on their way into a table. */
final class RowInput {
    @Parameters(index = "0", paramLabel = ClientCommand.TABLE)
    String table;

    @Parameters(index = "1", paramLabel = "FILE", description = "One JSON object a row; - is standard input.")
    Path file;

    /** @param writer is given at least one row */
    <T> T give(Table target, Function<Iterable<Record>, T> writer) throws IOException {
        EventOptions json = EventOptions.parse(name -> Optional.of("json").filter(_ -> name.equals("format")));
        try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file);
                EventReader events = new EventReader(bytes, json, Long.MAX_VALUE - 1)) {
            Types.StructType columns = target.schema().asStruct();
            Iterator<Record> rows = Stream.generate(events::next)
                    .takeWhile(Objects::nonNull)
                    .map(event -> parse(columns, event))
                    .iterator();
            if (!rows.hasNext()) {
                throw Failure.INVALID.because(file + " has no rows");
            }
            return writer.apply(() -> rows);
        }
    }

    private Record parse(Types.StructType columns, Event event) {
        try {
            return RowJson.parse(columns, event.fields());
        } catch (IllegalArgumentException unfit) {
            throw Failure.INVALID.because("%s, line %d: %s".formatted(file, event.line(), unfit.getMessage()), unfit);
        }
    }
}
