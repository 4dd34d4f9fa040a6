package io.tallyhouse.node.client;

import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import picocli.CommandLine.Parameters;

/** Rows on their way into a table. */
final class RowInput {
    @Parameters(index = "0", paramLabel = ClientCommand.TABLE)
    String table;

    @Parameters(index = "1", paramLabel = "FILE", description = "One JSON object a row; - is standard input.")
    Path file;

    List<DataFile> upload(Table target) throws IOException {
        try (JsonLines lines = new JsonLines(file)) {
            List<DataFile> files =
                    target.write(lines.as(json -> RowJson.parse(target.schema().asStruct(), json)));
            if (files.isEmpty()) {
                throw Failure.INVALID.because(file + " has no rows");
            }
            return files;
        }
    }
}
