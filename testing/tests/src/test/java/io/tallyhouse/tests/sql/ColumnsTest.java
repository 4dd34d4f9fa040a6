package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;

/** Commits files as foreign writers make them to the table {@code t}, and asks every reader what it holds. */
abstract class ColumnsTest extends SqlTest {
    static final String UNCOMPACTED = " WITH ('compaction.enabled' = 'false')";
    private static final int CROWD = 130;

    /** @param ids in DuckDB's syntax, or empty for a file without any */
    DataFile upload(String row, String ids) {
        return uploadUnder("data/", row, ids);
    }

    DataFile uploadUnder(String prefix, String row, String ids) {
        Table table = table("t");
        Path local = scratch.resolve(UUID.randomUUID() + ".parquet");
        plain.run("COPY (SELECT %s) TO '%s' (FORMAT parquet%s)"
                .formatted(row, local, ids.isEmpty() ? "" : ", FIELD_IDS {" + ids + "}"));
        String location = table.location() + "/" + prefix + local.getFileName();
        try {
            table.storage().put(location, local);
            return DataFiles.builder(table.spec())
                    .withPath(location)
                    .withFileSizeInBytes(Files.size(local))
                    .withRecordCount(1)
                    .build();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    DataFile add(String row, String ids) {
        DataFile file = upload(row, ids);
        table("t").commit(Commit.append(List.of(file)));
        return file;
    }

    void alter(String... changes) {
        List.of(changes).forEach(change -> run("ALTER TABLE t " + change));
    }

    /** Through SQL, the Java client, and Iceberg's own reader given the table's name mapping, as Spark's is. */
    void assertEveryReaderGives(String... rows) {
        assertRows("FROM t", rows);
        assertThat(clientRows()).as("the client").containsExactlyInAnyOrder(rows);
        assertThat(stockRows()).as("Iceberg's reader").containsExactlyInAnyOrder(rows);
    }

    List<String> clientRows() {
        try (Pin pin = table("t").pin()) {
            return text(pin.rows());
        }
    }

    /** Compaction comes at once only to a crowd of files, so this first adds one, each with the row {@code id = -1}. */
    void compact() {
        Table table = table("t");
        List<Record> row = List.of(GenericRecord.create(table.schema()).copy("id", -1L));
        table.commit(Commit.append(IntStream.range(0, CROWD)
                .mapToObj(_ -> table.write(row).getFirst())
                .toList()));
        alter("RESET ('compaction.enabled')");
        await().atMost(TestCluster.PATIENCE).until(() -> table.files().paths().size() < CROWD);
        alter("SET ('compaction.enabled' = 'false')");
    }

    List<CheckTotals.Problem> problems() {
        String uuid = table("t").uuid().toString();
        List<CheckTotals.Problem> problems = new ArrayList<>();
        CLUSTER.admin().check(problems::add);
        return problems.stream()
                .filter(problem -> problem.subject().startsWith(uuid))
                .toList();
    }

    static List<String> text(CloseableIterable<Record> rows) {
        List<String> text = new ArrayList<>();
        try (rows) {
            rows.forEach(row -> text.add(IntStream.range(0, row.size())
                    .mapToObj(position -> String.valueOf(row.get(position)))
                    .collect(Collectors.joining("|"))));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return text;
    }

    List<String> stockRows() {
        Table table = table("t");
        TableMetadata loaded = table.load();
        Schema schema = loaded.schema();
        return table.files().dataFiles().stream()
                .map(file -> Parquet.read(table.storage().open(file.location(), file.fileSizeInBytes()))
                        .project(schema)
                        .withNameMapping(NameMappingParser.fromJson(
                                loaded.properties().get(TableProperties.DEFAULT_NAME_MAPPING)))
                        .createReaderFunc(type -> GenericParquetReaders.buildReader(schema, type))
                        .<Record>build())
                .flatMap(rows -> text(rows).stream())
                .toList();
    }
}
