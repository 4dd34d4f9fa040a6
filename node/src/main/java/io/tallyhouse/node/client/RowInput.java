package io.tallyhouse.node.client;

import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Function;
import org.apache.iceberg.data.Record;
import picocli.CommandLine.Parameters;

/** Rows on their way into a table. */
final class RowInput {
    @Parameters(index = "0", paramLabel = ClientCommand.TABLE)
    String table;

    @Parameters(index = "1", paramLabel = "FILE", description = "One JSON object a row; - is standard input.")
    Path file;

    /** @param writer is given at least one row */
    <T> T give(Table target, Function<Iterable<Record>, T> writer) throws IOException {
        try (JsonLines lines = new JsonLines(file)) {
            Iterator<Record> rows = lines.<Record>as(
                            json -> RowJson.parse(target.schema().asStruct(), json))
                    .iterator();
            if (!rows.hasNext()) {
                throw Failure.INVALID.because(file + " has no rows");
            }
            return writer.apply(() -> rows);
        }
    }
}
