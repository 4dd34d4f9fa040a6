package io.tallyhouse.cli.transfer;

import io.tallyhouse.ingest.ValueRules;
import java.nio.file.Path;
import org.apache.iceberg.Files;
import org.apache.iceberg.Schema;

/** An import's check of a file's values, for a command that loads them in another way. */
public final class LocalParquet {
    private LocalParquet() {}

    public static void checkValues(Path file, Schema columns) {
        SourceFooter footer = SourceFooter.of(Files.localInput(file.toFile()));
        StoredRows.byName(footer, columns).forEach(new ValueRules(columns, footer.notes())::check);
    }
}
