package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Statements whose size is the product of two modest numbers, on a node with a small heap. */
class WideTablesIT {
    private static final int COLUMNS = 3000;
    private static final int FILES = 500;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).withHeap("256m").with("sql.threads", 4);

    @TempDir
    Path scratch;

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void filesThatLeaveAColumnToTheirPartitionsAreRead() throws IOException, SQLException {
        addFiles(createWide(), _ -> 2);

        assertThat(sql.rows("SELECT count(*), count(DISTINCT c1), count(c2), count(c3) FROM t"))
                .containsExactly("[500,500,500,0]");
    }

    @Test
    void filesThatEachHaveAnotherColumnAreRead() throws IOException, SQLException {
        addFiles(createWide(), file -> 2 + file);

        assertThat(sql.rows("SELECT count(*), count(DISTINCT c1), count(c2), max(c9) FROM t"))
                .containsExactly("[500,500,1,7]");
        assertThat(sql.rows("SELECT count(*) FROM t")).containsExactly("[500]");
    }

    @Test
    void tooManyWideSnapshotsAreRefused() {
        createWide();
        String snapshots = joined(250, " UNION ALL ", n -> "SELECT c1 FROM t AT (VERSION => %d - %<d)".formatted(n));

        assertThatThrownBy(() -> sql.rows(snapshots)).hasMessageContaining("definitions of the statement's tables");
    }

    @Test
    void aStatementThatRepeatsAWideTypeTooOftenIsRefused() {
        createWide();
        sql.queries()
                .run("CREATE TABLE s (c STRUCT(%s))".formatted(joined(COLUMNS, ", ", n -> "c%d INTEGER".formatted(n))));

        for (String statement : List.of(
                "MERGE INTO t USING (SELECT 1 AS k) ON c1 = k" + " WHEN MATCHED AND k = 1 THEN DELETE".repeat(5000),
                "INSERT INTO s VALUES " + joined(10_000, ", ", _ -> "(NULL)"))) {
            assertThatThrownBy(() -> sql.rows(statement)).hasMessageContaining("with its table's columns written out");
        }
    }

    @Test
    void longPartitionValuesAreRefused() {
        sql.queries().run("CREATE TABLE t (payload VARCHAR) PARTITIONED BY (payload)");

        assertThatThrownBy(() -> sql.rows("INSERT INTO t SELECT range || repeat('x', 1000000) FROM range(100)"))
                .hasMessageContaining("partition values of over 2 KB");
        assertThatThrownBy(() -> sql.rows("INSERT INTO t SELECT range || repeat(chr(1), 2000) FROM range(2200)"))
                .hasMessageContaining("partition values of the statement's files take over 4 MiB");
        assertThat(sql.rows("SELECT count(*) FROM t")).containsExactly("[0]");
    }

    @Test
    void aPostedFileIsRefusedAtItsFirstLongPartitionValue() throws IOException, SQLException {
        sql.queries().run("CREATE TABLE t (payload VARCHAR) PARTITIONED BY (payload)");
        Path file = scratch.resolve("long.parquet");
        try (PlainDuck plain = new PlainDuck(1)) {
            plain.run("COPY (SELECT range || repeat('x', 100000) AS payload FROM range(20)) TO '%s'".formatted(file));
        }
        byte[] content = Files.readAllBytes(file);

        assertThatThrownBy(() -> sql.table("t").appendFile(content, UUID.randomUUID()))
                .hasMessageContaining("row 1: a row has partition values of over 2 KB");
    }

    @Test
    void longValuesAreFiledByTheirBucketAndTheirStart() {
        sql.queries().run("CREATE TABLE t (a VARCHAR, b VARCHAR) PARTITIONED BY (truncate(2, a), bucket(1000, b))");

        sql.queries().run("INSERT INTO t SELECT 'ab' || repeat('x', 70000000), repeat('y', 5000)");

        assertThat(sql.table("t").files(Expressions.alwaysTrue()).dataFiles())
                .map(file -> file.partition().get(0, Object.class) + " "
                        + file.partition().get(1, Object.class))
                .containsExactly("ab "
                        + Transforms.bucket(1000).bind(Types.StringType.get()).apply("y".repeat(5000)));
    }

    @Test
    void manyWideFilesAreWrittenWithTheStatisticsThatTheCatalogKeeps() {
        sql.queries()
                .run(
                        "CREATE TABLE t (p INTEGER, %s) PARTITIONED BY (p) WITH ('write.metadata.metrics.default' = 'full')"
                                .formatted(joined(1000, ", ", "c%d BOOLEAN"::formatted)));

        sql.queries().run("INSERT INTO t SELECT range%s FROM range(%d)".formatted(", true".repeat(1000), FILES));

        assertThat(sql.table("t").files(Expressions.alwaysTrue()).dataFiles())
                .hasSize(FILES)
                .allMatch(file -> file.lowerBounds().size() == 100);
    }

    @Test
    void manyListingsOfFilesWithWideStatisticsAreOpenAtOnce() {
        sql.queries()
                .run("CREATE TABLE t PARTITIONED BY (p) AS SELECT range AS p, %s FROM range(1000)"
                        .formatted(joined(99, ", ", "true AS c%d"::formatted)));
        long head = sql.table("t").head().snapshotId();
        String readings =
                joined(16, " UNION ALL ", n -> "SELECT p FROM t AT (VERSION => %d + %d - %<d)".formatted(head, n));

        assertThat(sql.rows("SELECT count(*) FROM (FROM (%s) LIMIT 5)".formatted(readings)))
                .containsExactly("[5]");
    }

    @Test
    void wideRowsAreReturned() {
        Query wide = sql.queries().run("""
                SELECT range, repeat('x', 20000) || range, [{a: repeat('y', 20000), b: range}], MAP {range: NULL}
                FROM range(2048)""");

        assertThat(wide.rows()
                        .rows()
                        .map(row -> List.of(
                                row.get(0).asText(),
                                row.get(1).asText().substring(20000),
                                row.at("/2/0/b").asText(),
                                row.at("/3/keys/0").asText())))
                .containsExactlyElementsOf(IntStream.range(0, 2048)
                        .mapToObj(Integer::toString)
                        .map(n -> List.of(n, n, n, n))
                        .toList());
    }

    private Table createWide() {
        sql.queries()
                .run("CREATE TABLE t (%s) PARTITIONED BY (c1) WITH ('compaction.enabled' = 'false')"
                        .formatted(joined(COLUMNS, ", ", n -> "c%d INTEGER".formatted(n))));
        return sql.table("t");
    }

    /** Each is a partition, with one row that has only this column. */
    private void addFiles(Table table, IntUnaryOperator column) throws IOException, SQLException {
        List<DataFile> files = new ArrayList<>();
        try (PlainDuck plain = new PlainDuck(1)) {
            for (int file = 0; file < FILES; file++) {
                Path local = scratch.resolve(file + ".parquet");
                plain.run("COPY (SELECT %d AS c%2$d) TO '%3$s' (FIELD_IDS {c%2$d: %2$d})"
                        .formatted(file, column.applyAsInt(file), local));
                files.add(DataFiles.builder(table.spec())
                        .withPath(table.location() + "/data/" + local.getFileName())
                        .withPartitionPath("c1=" + file)
                        .withFileSizeInBytes(Files.size(local))
                        .withRecordCount(1)
                        .build());
                table.storage().put(files.getLast().location(), local);
            }
        }
        table.commit(Commit.append(files));
    }

    private static String joined(int count, String separator, IntFunction<String> item) {
        return IntStream.rangeClosed(1, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
