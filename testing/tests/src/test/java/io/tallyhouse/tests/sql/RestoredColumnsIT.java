package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore does to a table's columns. */
class RestoredColumnsIT extends ColumnsTest {
    private static final String OLD = "CREATE TABLE t PARTITIONED BY (region)" + UNCOMPACTED
            + " AS SELECT 1 AS id, 'eu' AS region, 'x' AS seen, 7 AS v";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AS SELECT 'other' AS a, 2.5::DOUBLE AS b",
                "AS SELECT 'one' AS id, 'us' AS region, [1] AS seen, DATE '2026-01-01' AS v",
                "AS SELECT 5000000000 AS id, 'us' AS region",
                "PARTITIONED BY (kind) AS SELECT 2 AS id, 'k' AS kind",
                "PARTITIONED BY (day(seen), v) AS SELECT 2 AS id, TIMESTAMP '2026-01-01' AS seen, 'text' AS v",
                "(id INTEGER NOT NULL, code VARCHAR NOT NULL)"
            })
    void aRestoreAcrossAReplacementBringsBackTheColumns(String replacement) {
        run(OLD);
        run("CREATE OR REPLACE TABLE t " + replacement);
        var replaced = rows("FROM t");
        var replacedSchema = table("t").schema().asStruct();

        table("t").restore(1);
        assertEveryReaderGives("1|eu|x|7");
        assertRows("SELECT seen FROM t WHERE id = 1 AND region = 'eu' AND v = 7", "x");
        assertThat(table("t").spec().fields()).singleElement().asString().contains("region");
        assertThat(tenant.rest().get(tenant.route(name("t")).to("statistics"))).isNotEmpty();
        assertThat(tenant.rest().get(tenant.route(name("t")).to("files")).path("data-files"))
                .hasSize(1);
        run("INSERT INTO t VALUES (2, 'us', 'y', 8)");
        table("t").events().post("{\"id\": 3, \"region\": \"eu\", \"more\": true}");
        assertEveryReaderGives("1|eu|x|7|null", "2|us|y|8|null", "3|eu|null|null|true");
        assertThat(rows("FROM t AT (VERSION => 2)")).isEqualTo(replaced);

        table("t").restore(2);
        assertThat(rows("FROM t")).isEqualTo(replaced);
        assertThat(table("t").schema().asStruct()).isEqualTo(replacedSchema);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aFileThatAReplacementOrARestoreOvertookIsRefused() {
        run("CREATE TABLE t" + UNCOMPACTED + " AS SELECT 1::BIGINT AS code");
        List<DataFile> number = written(2L);
        run("CREATE OR REPLACE TABLE t AS SELECT 'one' AS code");
        assertFails(INVALID, "code does not read as string", () -> table("t").commit(Commit.append(number)));

        List<DataFile> text = written("eighteen");
        table("t").restore(1);
        assertFails(INVALID, "code does not read as long", () -> table("t").commit(Commit.append(text)));

        table("t").commit(Commit.append(number));
        assertEveryReaderGives("1", "2");
    }

    private List<DataFile> written(Object code) {
        Table table = table("t");
        return table.write(List.<Record>of(GenericRecord.create(table.schema()).copy("code", code)));
    }

    @Test
    void ordinaryChangesOfSchemaOutlastARestore() {
        run(OLD);
        alter("RENAME seen TO saw", "DROP v", "ADD v VARCHAR", "ALTER id TYPE BIGINT");
        run("UPDATE t SET saw = 'y', v = 'new'");

        table("t").restore(1);
        assertEveryReaderGives("1|eu|x|null");
        assertRows("SELECT saw FROM t", "x");
    }

    @Test
    void aFileWithoutIdsComesBackUnderItsOwnColumns() {
        run("CREATE TABLE t (id INTEGER, note VARCHAR)" + UNCOMPACTED);
        add("1 AS id, 'old' AS note", "");
        run("CREATE OR REPLACE TABLE t AS SELECT 2 AS id");
        run("CREATE OR REPLACE TABLE t AS SELECT 3 AS id, 'new' AS note");

        table("t").restore(1);
        add("4 AS id, 'again' AS note", "");
        assertEveryReaderGives("1|old", "4|again");
    }

    @Test
    void aColumnThatWasPartitionedByInAWiderTypeStaysWide() {
        run("CREATE TABLE t PARTITIONED BY (id)" + UNCOMPACTED + " AS SELECT 1 AS id, 'x' AS a");
        run("CREATE OR REPLACE TABLE t PARTITIONED BY (id) AS SELECT 5000000000 AS id, 2 AS b");

        table("t").restore(1);
        assertEveryReaderGives("1|x");
        assertRows("SELECT typeof(id), a FROM t WHERE id = 1", "BIGINT|x");
        assertRows("FROM t AT (VERSION => 2) WHERE id > 1", "5000000000|2");
    }

    @Test
    void columnsThatNoLongerFitAPartitionSpecAreRefusedAndNothingChanges() {
        run(OLD);
        run("CREATE OR REPLACE TABLE t AS SELECT 'one' AS id");
        alter("SET PARTITIONED BY (id)");

        assertFails(
                INVALID, "copy that snapshot into a new table", () -> table("t").restore(1));
        assertEveryReaderGives("one");
        run("CREATE TABLE copy AS FROM t AT (VERSION => 1)");
        assertRows("FROM copy", "1|eu|x|7");
    }

    @Test
    void theClientReadsASnapshotFromBeforeAReplacementWithItsOwnColumns() {
        run(OLD);
        try (Pin before = table("t").pin()) {
            run("CREATE OR REPLACE TABLE t AS SELECT 'one' AS id, DATE '2026-01-01' AS v");
            assertThat(text(before.rows())).containsExactly("1|eu|x|7");
            assertThat(text(before.rows(Expressions.equal("id", 1)))).containsExactly("1|eu|x|7");
            assertThat(text(before.rows(Expressions.equal("seen", "y")))).isEmpty();
        }
        assertThat(tenant.rest()
                        .get(tenant.route(name("t")).to("files").with("snapshot-id", 1))
                        .path("schema")
                        .path("fields"))
                .hasSize(4);
    }
}
