package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.base.Splitter;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The numbers of rows, and the offsets by which statements consume them. */
class NewRowsIT extends SqlTest {
    private static final String NUMBERS = "SELECT id, _last_updated_sequence_number FROM t";
    private static final String LOAD =
            "INSERT INTO copy SELECT * FROM t WHERE _last_updated_sequence_number > consumed('t')";

    @Test
    void numbersSurviveEditsAndCompactionAndPruneFiles() {
        run("CREATE TABLE t (id INTEGER)");
        run("INSERT INTO t VALUES (1), (2), (3)");
        run("INSERT INTO t VALUES (4)");
        run("UPDATE t SET id = 20 WHERE id = 2");
        run("DELETE FROM t WHERE id = 3");
        List<String> expected = new ArrayList<>(List.of("1|1", "20|3", "4|2"));
        assertRows(NUMBERS, expected.toArray(String[]::new));

        Table table = table("t");
        List<String> before = table.files().paths();
        long lastInsert = 0;
        for (int id = 100; id < 230; id++) {
            lastInsert = table.events().post("{\"id\": %d}".formatted(id)).snapshotId();
            expected.add(id + "|" + lastInsert);
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> table.files().paths().stream().noneMatch(before::contains));
        assertRows(NUMBERS, expected.toArray(String[]::new));

        run("INSERT INTO t VALUES (500)");
        String newer = "SELECT id FROM t WHERE _last_updated_sequence_number > ";
        assertRows(newer + lastInsert, "500");
        assertThat(run(newer + lastInsert).filesRead()).isOne();
        assertRows(newer + (lastInsert - 1), "229", "500");
        assertRows(newer + lastInsert + " OR id = 4", "4", "500");
        run("DELETE FROM t WHERE _last_updated_sequence_number BETWEEN 4 AND " + lastInsert);
        assertRows("SELECT id FROM t WHERE _last_updated_sequence_number < 4", "1", "20", "4");
        assertRows("SELECT count(*) FROM t", "4");
    }

    @Test
    void theColumnIsInNoStar() {
        run("CREATE TABLE t AS SELECT 7 AS id, 'é' AS v");
        run("CREATE TABLE u AS SELECT 7 AS id");
        run("CREATE VIEW numbered AS SELECT *, _last_updated_sequence_number FROM t");
        run("INSERT INTO u VALUES (8)");
        run("CREATE TABLE own AS SELECT *, _last_updated_sequence_number + 40 AS _last_updated_sequence_number FROM u");
        run("UPDATE own SET id = 9 WHERE id = 8");

        assertCases("""
                7|é                @ SELECT * FROM t WHERE _last_updated_sequence_number = 1
                é|7|é|1            @ SELECT 'é', *, _LAST_updated_sequence_number FROM app.t AT (VERSION => 1)
                7                  @ SELECT * EXCLUDE v FROM t AS x WHERE x._last_updated_sequence_number > 0
                8                  @ SELECT t.* EXCLUDE (v) REPLACE (id + 1 AS id) FROM t ORDER BY _last_updated_sequence_number
                7|é                @ SELECT * FROM t JOIN u USING (id) WHERE t._last_updated_sequence_number = u._last_updated_sequence_number
                7|7|é              @ SELECT u.*, t.* FROM t, u WHERE u._last_updated_sequence_number = 1
                8|2|7|é            @ SELECT * FROM (SELECT id, _last_updated_sequence_number FROM u) AS n, t WHERE n._last_updated_sequence_number = 2
                8|7                @ WITH n AS (SELECT * FROM u WHERE _last_updated_sequence_number > 1) FROM n, u WHERE u.id = 7
                7|é|1              @ FROM numbered
                3                  @ SELECT count(*) FROM information_schema.columns WHERE table_name = 'numbered'
                9|42               @ SELECT * FROM own WHERE _last_updated_sequence_number > 41
                !no SELECT         @ FROM t WHERE _last_updated_sequence_number > 0
                !NATURAL JOIN      @ SELECT t._last_updated_sequence_number FROM t NATURAL JOIN u
                !COLUMNS           @ SELECT COLUMNS(*) FROM t WHERE _last_updated_sequence_number > 0
                !that writes rows  @ SELECT consumed('t')
                !that writes rows  @ CREATE VIEW bad AS SELECT consumed('t') AS n
                !is no table       @ CREATE TABLE bad AS SELECT consumed('numbered') AS n FROM numbered
                !with no AT clause @ CREATE TABLE bad AS SELECT consumed('t') AS n FROM t AT (VERSION => 1)
                """);
    }

    @Test
    void eachRowIsConsumedOnceThroughRacesAndDeaths() {
        run("CREATE TABLE t AS SELECT 1 AS id");
        run("CREATE TABLE copy (id INTEGER)");
        run(LOAD);
        run(LOAD);
        assertThat(table("copy").head().snapshotId()).isOne();

        run("INSERT INTO t VALUES (2)");
        TestEngine.Query overtaken = engine.query(tenant, LOAD);
        overtaken.beforeCommit = () -> {
            run(LOAD);
            run("INSERT INTO t VALUES (3)");
        };
        assertThat(overtaken.finish().rows()).isOne();

        run("INSERT INTO t VALUES (4)");
        TestEngine.Query dying = engine.query(tenant, LOAD);
        dying.afterSaveBeforeCommit = SqlTest::die;
        assertFails(Failure.UNAVAILABLE, "died", dying::attempt);
        run(LOAD);
        assertThat(dying.finish().rows()).isZero();
        assertRows("FROM copy", "1", "2", "3", "4");

        run("INSERT INTO t VALUES (5)");
        run("DELETE FROM copy WHERE id IN (SELECT id FROM t WHERE _last_updated_sequence_number > consumed('t'))");
        assertThat(run(LOAD).filesRead()).isZero();
        assertRows("FROM copy", "1", "2", "3", "4");
    }

    /** A line that begins with ! is refused, and any other takes the rows that it lists. N is the column of numbers. */
    @Test
    void anOffsetMovesOnlyIfItsOwnSourceIsFilteredByItAndByNoOtherBound() {
        run("CREATE TABLE t AS SELECT 1 AS id");
        run("CREATE TABLE u AS SELECT range AS id FROM range(9)");
        run("CREATE TABLE own AS SELECT 1 AS id, 5::BIGINT AS _last_updated_sequence_number");
        run("INSERT INTO t VALUES (2), (3)");
        String cases = """
                2,3   @ SELECT e.id FROM u JOIN t AS e ON u.id = e.id AND NEW < e.N LIMIT ALL OFFSET 0
                2,3   @ WITH e AS (SELECT *, N AS seen FROM t) SELECT id FROM e WHERE seen > NEW AND CASE WHEN id > 0 THEN true END
                2,3   @ SELECT id FROM t WHERE N > NEW QUALIFY row_number() OVER (PARTITION BY id ORDER BY N DESC) = 1
                1     @ SELECT arg_max(id // 2, N) AS last FROM t WHERE N > NEW HAVING last >= (SELECT min(id) FROM t WHERE N <= NEW LIMIT 1)
                2,3   @ SELECT id FROM t JOIN u USING (id) WHERE t.N > NEW OR u.N > consumed('u', 1)
                2,3   @ SELECT id FROM t WHERE N > NEW QUALIFY N = max(N) OVER (PARTITION BY id)
                2,3   @ SELECT id FROM u WHERE EXISTS (SELECT 1 FROM t WHERE N > NEW AND t.id = u.id LIMIT 1)
                2     @ WITH e AS (SELECT id FROM t WHERE N > NEW) FROM (VALUES ((SELECT count(*) FROM e)))
                2,3   @ WITH e AS (SELECT id FROM t WHERE N > NEW) FROM unnest((SELECT list(id) FROM e))
                      @ FROM (SELECT id FROM t WHERE N > NEW) LIMIT 0
                !own  @ WITH unused AS (SELECT id FROM t WHERE N > NEW) FROM t
                !lose @ SELECT id FROM t WHERE N > NEW QUALIFY row_number() OVER (ORDER BY N) <= 1
                !own  @ WITH e AS (FROM t) SELECT id FROM e JOIN u USING (id) WHERE N > NEW
                !own  @ SELECT id FROM t WHERE N > NEW - 1
                !own  @ SELECT id FROM t WHERE N >= NEW
                !own  @ SELECT id FROM t WHERE N > NEW OR id = 1
                !own  @ SELECT t.id FROM t LEFT JOIN u ON t.N > NEW
                !own  @ SELECT id FROM (SELECT id, N FROM t WHERE N < 2) WHERE N > NEW
                !own  @ SELECT id FROM (SELECT id, N FROM t LIMIT 1) WHERE N > NEW
                !own  @ SELECT id FROM t TABLESAMPLE 50% WHERE N > NEW
                !lose @ SELECT id FROM t WHERE N > NEW AND N <= id
                !lose @ SELECT id FROM t WHERE N > NEW AND NOT N > (SELECT 1)
                !lose @ SELECT id FROM t WHERE N > NEW AND EXISTS (FROM u WHERE u.id = t.N)
                !lose @ SELECT id FROM (SELECT id, N + 0 AS seen FROM t WHERE N > NEW) WHERE seen = 1
                !lose @ WITH e AS (SELECT id FROM t WHERE N > NEW) FROM e LIMIT 1
                !hide @ SELECT id FROM own WHERE N > consumed('own', 1)
                """;
        run("CREATE TABLE copy (id INTEGER)");
        assertAll(cases.lines().map(line -> line.split(" *@ ")).map(each -> () -> {
            String load = "CREATE OR REPLACE TABLE copy AS "
                    + each[1].replace("NEW", "consumed('t', 1)").replaceAll("\\bN\\b", RowNumbers.NAME);
            if (each[0].startsWith("!")) {
                assertThatThrownBy(() -> run(load), "%s", each[1]).hasMessageContaining(each[0].substring(1));
                return;
            }
            run(load);
            assertThat(String.join(",", rows("FROM copy ORDER BY 1")))
                    .as(each[1])
                    .isEqualTo(each[0]);
            assertThat(offsetsOf("copy").contains(table("t").uuid() + "=2"))
                    .as(each[1])
                    .isEqualTo(!each[0].isEmpty());
        }));
    }

    @Test
    void sourcesThatAreGoneMakeRoomAmongTheOffsets() {
        run("CREATE TABLE t AS SELECT 1 AS id");
        run("CREATE TABLE landing AS SELECT 2 AS id");
        run("CREATE TABLE copy (id INTEGER)");
        String uuid = table("t").uuid().toString();
        String gone = IntStream.range(0, 104)
                .mapToObj(serial -> "%s%08x=1,".formatted(uuid.substring(0, 28), serial))
                .collect(Collectors.joining());
        table("copy").commit(Commit.append(List.of()).withSummary(Map.of(Offsets.SET, gone + uuid + "=1")));

        run("INSERT INTO copy SELECT * FROM landing WHERE _last_updated_sequence_number > consumed('landing')");

        assertThat(Offsets.parse(offsetsOf("copy")))
                .containsOnlyKeys(uuid, table("landing").uuid().toString());
    }

    @Test
    void anEnginesCompactionStopsOnlyAConsumerThatLacksSomeOfItsRows() {
        run("CREATE TABLE t WITH ('compaction.enabled' = 'false') AS SELECT 1 AS id");
        run("CREATE TABLE copy (id INTEGER)");
        run(LOAD);
        FileListing consumed = table("t").files(Expressions.alwaysTrue());
        run("INSERT INTO t VALUES (2)");
        rewriteFirstFile(consumed);

        run(LOAD);

        assertRows("FROM copy", "1", "2");
        assertRows(NUMBERS, "1|1", "2|2");
    }

    @Test
    void aConsumerThatLagsBehindAnEnginesCompactionIsRefused() {
        run("CREATE TABLE t WITH ('compaction.enabled' = 'false') AS SELECT 1 AS id");
        run("CREATE TABLE copy (id INTEGER)");
        run(LOAD);
        run("UPDATE t SET id = 2");
        rewriteFirstFile(table("t").files(Expressions.alwaysTrue()));

        KnownBug.stillFails("cannot tell", () -> assertThatCode(() -> run(LOAD)).doesNotThrowAnyException());
    }

    /** As an engine does, without the rows' numbers. */
    private void rewriteFirstFile(FileListing files) {
        DataFile original = files.dataFiles().getFirst();
        Storage storage = table("t").storage();
        String elsewhere = original.location() + ".copy.parquet";
        storage.put(elsewhere, storage.read(original.location(), 0, (int) original.fileSizeInBytes()));
        DataFile copy = DataFiles.builder(PartitionSpec.unpartitioned())
                .copy(original)
                .withPath(elsewhere)
                .build();
        table("t")
                .commit(Commit.replace(List.of(copy), List.of(original.location()))
                        .readAt(files.snapshotId()));
    }

    private String offsetsOf(String table) {
        return tenant.rest()
                .get(tenant.route(name(table)).to("head"))
                .path("offsets")
                .asText();
    }

    @Test
    void offsetsGoBackWithTheirTableAndStartAnewWithIt() {
        run("CREATE TABLE t AS SELECT 1 AS id");
        String build = LOAD.replace("INSERT INTO copy", "CREATE OR REPLACE TABLE copy AS");
        run(build);
        run("INSERT INTO t VALUES (2)");
        run(LOAD);
        table("copy").restore(1);
        run(LOAD);
        assertRows("FROM copy", "1", "2");

        run("INSERT INTO t VALUES (3)");
        run(build);
        run(LOAD);
        assertRows("FROM copy", "1", "2", "3");

        for (String type : List.of("INTEGER", "BIGINT")) {
            run("CREATE OR REPLACE TABLE copy AS SELECT 0::%s AS id".formatted(type));
            assertRefused(Failure.INVALID, "has rows, but no offset", LOAD);
            run(LOAD.replace("'t'", "'app.t', 2"));
            run(LOAD);
            assertRows("FROM copy", "0", "3");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUNCATE t                                                         | 2
            DELETE FROM t WHERE id > 0                                         | 2
            DELETE FROM t WHERE id = 1; TRUNCATE t; INSERT INTO t VALUES (9)   | 2
            DELETE FROM t WHERE id > 0; INSERT INTO t VALUES (9)               | 2
            INSERT INTO t VALUES (9); DELETE FROM t WHERE id < 9               | 0
            UPDATE t SET id = id + 10                                          | 0
            """)
    void emptyingATableBesideASenderForgetsJustTheIdsThatItRead(String statements, int landAgain) {
        run("CREATE TABLE t (id INTEGER) WITH ('dedupe.key' = 'id', 'compaction.enabled' = 'false')");
        table("t").events().post("{\"id\": 1} {\"id\": 2}");
        TestEngine.Query last = statements.contains(";")
                ? uncommitted(List.of(statements.split(";")))
                : engine.query(tenant, statements);
        last.beforeCommit = () -> table("t").events().post("{\"id\": 3}");
        last.finish();

        assertThat(table("t").events().post("{\"id\": 1} {\"id\": 2}").rows()).isEqualTo(landAgain);
        assertThat(table("t").events().post("{\"id\": 3}").rows()).isZero();
    }

    @Test
    void aStatementThatRewritesAFileSaysHowManyRowsItChanged() {
        run("CREATE TABLE t WITH ('compaction.enabled' = 'false') AS SELECT range AS id FROM range(50)");
        run("UPDATE t SET id = -1 WHERE id = 1");
        uncommitted(List.of("DELETE FROM t WHERE id = 2", "UPDATE t SET id = -1 WHERE id IN (3, 4)"))
                .finish();

        assertThat(table("t").snapshots().map(snapshot -> snapshot.summary().get(Summaries.CHANGED_ROWS)))
                .containsExactly(null, "1", "3");
    }

    @Test
    void aDroppedTablesRowsComeBackAsANewTable() {
        run(
                "CREATE TABLE t (id INTEGER NOT NULL, gone TEXT, day DATE, tags STRUCT(a TEXT[])) PARTITIONED BY (month(day)) WITH ('dedupe.key' = 'id')");
        run("INSERT INTO t SELECT range, 'x', DATE '2027-01-01', {a: ['b']} FROM range(1000)");
        run("ALTER TABLE t DROP COLUMN gone");
        run("DELETE FROM t WHERE id = 7");
        Table first = table("t");
        run("DROP TABLE t");
        run("CREATE TABLE t AS SELECT 'second' AS id");

        assertRefused(Failure.ALREADY_EXISTS, "already exists", "UNDROP TABLE t");
        run("UNDROP TABLE t AS back");
        assertRows("SELECT count(*), sum(id), min(tags.a[1]), min(day)::TEXT FROM back", "999|499493|b|2027-01-01");
        assertThat(table("back").uuid()).isNotEqualTo(first.uuid());
        assertThat(table("back").spec().fields().getFirst().transform()).hasToString("month");
        assertThat(table("back").properties()).containsEntry("dedupe.key", "id");

        run("DROP TABLE t");
        run("UNDROP TABLE T");
        assertRows("FROM t", "second");
        run("UNDROP TABLE t UUID '%s' AS older".formatted(first.uuid()));
        assertRows("SELECT count(*) FROM older", "999");
        assertRefused(Failure.NO_SUCH_TABLE, "no dropped table", "UNDROP TABLE u UUID '%s'".formatted(first.uuid()));

        Table older = table("older");
        run("DROP TABLE older PURGE");
        assertRefused(Failure.NO_SUCH_TABLE, "no dropped table", "UNDROP TABLE older");
        assertRefused(
                Failure.NO_SUCH_TABLE, "no dropped table", "UNDROP TABLE older UUID '%s'".formatted(older.uuid()));
    }

    @Test
    void anUndroppedTableKeepsItsFilesFormerNamesAndIdsButNoOffsetInItPasses() {
        Schema columns = new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "plan", Types.StringType.get()),
                Types.NestedField.optional(3, "email", Types.StringType.get()),
                Types.NestedField.optional(4, "trace", Types.FixedType.ofLength(2)));
        tenant.createTable(
                name("t"),
                columns,
                PartitionSpec.unpartitioned(),
                Map.of("dedupe.key", "id", "compaction.enabled", "false"));
        String event = "{\"id\": %d, \"plan\": \"pro\"}";
        table("t").events().post(event.formatted(1));
        table("t").events().post(event.formatted(2));
        run("ALTER TABLE t RENAME COLUMN plan TO tier");
        run("ALTER TABLE t DROP COLUMN email");
        run("DROP TABLE t");

        assertThat(run("UNDROP TABLE t").rows()).isEqualTo(2);

        assertThat(table("t").files().paths())
                .as("copied, and not written anew")
                .hasSize(2);
        assertThat(table("t")
                        .events()
                        .post(event.formatted(2) + event.formatted(3))
                        .rows())
                .isOne();
        assertFails(
                Failure.INVALID,
                "its column was dropped",
                () -> table("t").events().post("id,email\n4,a@b\n"));
        assertRows("FROM t", "1|pro|null", "2|pro|null", "3|pro|null");
        assertRefused(Failure.INVALID, "this table is a copy", NUMBERS + " WHERE _last_updated_sequence_number > 1");
        assertRows(NUMBERS + " WHERE _last_updated_sequence_number > 3", "3|4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            app.pay   | CREATE SCHEMA app.pay                         | DROP SCHEMA app.pay
            app.pay.t | DROP SCHEMA app.pay; CREATE VIEW app.pay AS SELECT 1 | DROP VIEW app.pay
            """)
    void aGrantForTheOtherKindOfNameOpensNoDroppedTable(String secret, String takeName, String giveItUp) {
        if (secret.endsWith(".t")) {
            run("CREATE SCHEMA app.pay");
        }
        run("CREATE TABLE %s AS SELECT 1 AS salary".formatted(secret));
        run("DROP TABLE " + secret);
        Splitter.on(';').split(takeName).forEach(this::run);
        Tenant narrow = CLUSTER.client()
                .tenant(tenant.access().create("narrow", TenantRole.WRITE, "write:app.pay", "write:app.mine"));
        Tenant wide = CLUSTER.client().tenant(tenant.access().create("wide", TenantRole.WRITE, "write:app"));
        String undrop = "UNDROP TABLE %s AS app.mine".formatted(secret);

        assertFails(Failure.FORBIDDEN, "was meant for", () -> engine.run(narrow, undrop));
        engine.run(narrow, giveItUp);
        assertFails(Failure.FORBIDDEN, "was meant for", () -> engine.run(narrow, undrop));
        assertThat(engine.run(wide, undrop).rows()).isOne();
    }

    @Test
    void anEarlierTableDoesNotPassForOneThatWasPurged() {
        run("CREATE TABLE t AS SELECT 'first' AS id");
        Table first = table("t");
        run("DROP TABLE t");
        run("CREATE TABLE t (id TEXT)");
        run("DROP TABLE t");
        run("CREATE TABLE t AS SELECT 'none' AS id WHERE false");
        run("DROP TABLE t");
        run("CREATE VIEW t AS SELECT 1 AS id");
        run("DROP VIEW t");
        run("UNDROP TABLE t");
        run("INSERT INTO t VALUES ('second')");
        run("DROP TABLE t PURGE");

        assertRefused(Failure.NO_SUCH_TABLE, "no dropped table", "UNDROP TABLE t");
        run("UNDROP TABLE t UUID '%s'".formatted(first.uuid()));
        assertRows("FROM t", "first");
    }

    @Test
    void aRestoreCannotTakeAwayAColumnThatAPropertyNames() {
        run("CREATE TABLE t AS SELECT 'a' AS k");
        run(
                "CREATE OR REPLACE TABLE t WITH ('dedupe.key' = 'id', 'rows.expire.column' = 'day', 'rows.expire.days' = '9')"
                        + " AS SELECT 1 AS id, current_date AS day");

        assertFails(Failure.INVALID, "dedupe.key must name", () -> table("t").restore(1));
        run("ALTER TABLE t RESET ('dedupe.key')");
        assertFails(
                Failure.INVALID,
                "rows.expire.column must name",
                () -> table("t").restore(1));
        run("ALTER TABLE t RESET ('rows.expire.column', 'rows.expire.days')");
        table("t").restore(1);
        assertRows("FROM t", "a");
    }

    @Test
    void aConsumerFailsOnceItsSourceCannotTellWhatIsNew() {
        run("CREATE TABLE t WITH ('compaction.enabled' = 'false') AS SELECT 1 AS id");
        String build = LOAD.replace("INSERT INTO copy", "CREATE OR REPLACE TABLE copy AS");
        run(build);
        run("INSERT INTO t VALUES (2)");
        run(LOAD);
        table("t").restore(1);
        assertRefused(Failure.INVALID, "cannot tell which rows came after snapshot 2, since snapshot 3", LOAD);
        assertRefused(Failure.INVALID, "cannot tell", NUMBERS + " WHERE _last_updated_sequence_number > 2");

        run(build);
        run("CREATE OR REPLACE TABLE t AS FROM t");
        assertRefused(Failure.INVALID, "cannot tell which rows came after snapshot 3, since snapshot 4", LOAD);

        run("DROP TABLE t");
        run("CREATE TABLE t AS SELECT 1 AS id");
        assertRefused(Failure.INVALID, "has rows, but no offset", LOAD);
        assertRows("FROM copy", "1");
    }
}
