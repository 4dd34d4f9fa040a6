package io.tallyhouse.cli.tables;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tallyhouse.cli.JsonLines;
import io.tallyhouse.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;

/** Files as {@code write} and {@code table files} print them and {@code commit} takes them: Iceberg's JSON. */
final class FileLines {
    private FileLines() {}

    static RawValue line(ContentFile<?> file, PartitionSpec spec) {
        return new RawValue(ContentFileParser.toJson(file, spec));
    }

    static List<ContentFile<?>> read(Path lines, Table table) throws IOException {
        List<ContentFile<?>> files = new ArrayList<>();
        try (JsonLines input = new JsonLines(lines)) {
            input.as(json -> ContentFileParser.fromJson(
                            json, table.spec(json.required("spec-id").asInt())))
                    .forEach(files::add);
        }
        return files;
    }
}
