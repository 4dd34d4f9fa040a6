package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.write.Draft;
import java.time.Instant;
import java.util.List;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement is rewritten before DuckDB sees it, and must still mean what it would mean there. */
class SqlDialectIT extends SqlTest {
    private static final String ROWS = """
            CREATE TABLE t AS FROM (VALUES (1, '10', 0, 0::DOUBLE, {city: 'Oslo', zip: 1}), (2, 'n/a', 0, 0, NULL))
            AS v(id, s, n, f, geo)""";

    @Test
    void noNameOfTheRewritingCanBeUsedOrIsSuggested() {
        run(ROWS);
        for (String column : List.of("file_id", "place", "edit", "\"#file\"", "\"#row\"", "t.\"#row\"", "#7")) {
            for (String sql : List.of(
                    "DELETE FROM t WHERE %s IS NOT NULL",
                    "UPDATE t SET s = %s",
                    "MERGE INTO t USING (SELECT 1 AS k) ON id = k WHEN MATCHED THEN UPDATE SET s = %s",
                    "MERGE INTO t USING (SELECT 3 AS k) ON id = k WHEN NOT MATCHED THEN INSERT (s) VALUES (%s)")) {
                assertThatThrownBy(() -> run(sql.formatted(column)), sql, column)
                        .isInstanceOf(RequestException.class)
                        .message()
                        .doesNotContainPattern("#\\w{8}");
            }
        }
        assertThatThrownBy(() -> run("DELETE FROM t WHERE EXISTS (FROM memory.main.\"#target\")"))
                .hasMessageContaining("there is no table");
        assertThat(table("t").head().snapshotId()).isEqualTo(1);
    }

    @Test
    void aColumnMayHaveAnyName() {
        both(
                "CREATE TABLE t AS SELECT 1 AS \"#row\", 2 AS \"#file\", 3 AS \"#part0\", 4 AS file_id, 5 AS place, 6 AS edit");
        run("ALTER TABLE t SET PARTITIONED BY (place)");
        both("INSERT INTO t VALUES (7, 8, 9, 10, 11, 12)");
        both("UPDATE t SET edit = \"#row\" + place, \"#part0\" = file_id WHERE \"#file\" = 8");

        assertSameAsPlain("FROM t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = s::INT WHERE TRY_CAST(s AS INT) IS NOT NULL",
                "UPDATE t SET n = s::INT FROM (VALUES (1), (3)) AS good(k) WHERE id = k",
                "MERGE INTO t USING (VALUES (1), (3)) AS good(k) ON id = k WHEN MATCHED THEN UPDATE SET n = s::INT",
                "MERGE INTO t USING range(3) r ON id = r WHEN MATCHED THEN UPDATE SET n = r",
                "MERGE INTO t USING range(3) r ON id = r.range WHEN MATCHED THEN UPDATE SET n = range",
                "UPDATE t SET s = 1., n = 2",
                "UPDATE t SET f = id / 1_00. WHERE id = 1.e0",
                "INSERT INTO t (id, f) VALUES (3, 5.)",
                "INSERT INTO t (id, s) ((VALUES (3, 1), (4, 2.5)))",
                "INSERT INTO t (id, s) VALUES (3, 1), (4, 2.5) ORDER BY 1",
                "ALTER TABLE t DROP COLUMN IF EXISTS \"geo.city\"",
                "MERGE INTO t USING (VALUES (2), (3)) AS v(id) USING (id) WHEN MATCHED THEN UPDATE SET n = id"
                        + " WHEN NOT MATCHED THEN INSERT (id) VALUES (id)"
            })
    void writesWhatDuckDbWrites(String sql) {
        both(ROWS);
        both(sql);

        assertThat(rows("FROM t ORDER BY id")).isEqualTo(plain.rows("FROM t ORDER BY id"));
    }

    @Test
    void aSourceWithTheTargetsNameIsNeverTakenForIt() {
        List.of(ROWS, "CREATE SCHEMA staging", "CREATE TABLE staging.t AS SELECT 1 AS id")
                .forEach(this::both);

        assertRefused(INVALID, "", "MERGE INTO t USING staging.t ON t.id = t.id WHEN MATCHED THEN DELETE");
        both("MERGE INTO t USING staging.t USING (id) WHEN MATCHED THEN DELETE");
        assertSameAsPlain("FROM t");
    }

    @Test
    void aTableIsFoundByTheWordsThatCreatedIt() {
        List.of(
                        "CREATE SCHEMA \"Sales\"",
                        "CREATE TABLE Sales.Orders AS SELECT 5 AS a",
                        "CREATE OR REPLACE TABLE Sales.Orders AS SELECT a + 1 AS a FROM Sales.Orders",
                        "ALTER TABLE Sales.Orders RENAME a TO b")
                .forEach(this::run);

        assertRows("SELECT b FROM Sales.Orders", "6");
    }

    @Test
    void aValueIsCastToTheTypeThatItsColumnWasDeclaredWith() {
        both("CREATE TABLE t (doc JSON, docs JSON[], s STRUCT(doc JSON), text VARCHAR)");
        both("ALTER TABLE t ADD COLUMN second TIMESTAMP(0)");
        both("INSERT INTO t VALUES ({k: 'x'}, [{k: 'x'}], {doc: ['y']}, {k: 'x'}, '2027-01-05 01:02:03.7')");
        both("INSERT INTO t (doc) SELECT ['a']");
        both("UPDATE t SET doc = {was: doc::VARCHAR} WHERE text IS NULL");

        assertSameAsPlain("SELECT doc::TEXT, docs[1]::TEXT, s.doc::TEXT, text, second::TEXT FROM t");
        assertRefused(INVALID, "Malformed JSON", "UPDATE t SET doc = 'abc'");
    }

    @Test
    void aTableThatIsReplacedByItsOwnRowsKeepsItsDeclaredTypes() {
        both("CREATE TABLE t (id INTEGER, doc JSON, s STRUCT(doc JSON))");
        both("INSERT INTO t VALUES (1, '{}', NULL)");
        both("CREATE OR REPLACE TABLE t AS SELECT DISTINCT * FROM t");
        both("INSERT INTO t VALUES (2, {k: 'x'}, {doc: ['y']})");
        assertSameAsPlain("SELECT id, doc::TEXT, s.doc::TEXT FROM t");

        both("CREATE OR REPLACE TABLE t AS SELECT 'plain' AS doc");
        both("INSERT INTO t VALUES ('text')");
        assertSameAsPlain("FROM t");
    }

    @Test
    void aJsonColumnIsReadAsJsonAtAnyDepth() {
        both("CREATE TABLE t (p JSON, l JSON[], s STRUCT(p JSON), m MAP(VARCHAR, JSON[]))");
        both("INSERT INTO t VALUES (?, [?, NULL], {p: ?}, MAP {'k': [?]}), (NULL, NULL, NULL, NULL)"
                .replace("?", "json_object('tags', ['a', 'b'])"));
        both("ALTER TABLE t ADD COLUMN later JSON");
        both("CREATE TABLE copied AS FROM t");

        for (String value : List.of("p", "l[1]", "s.p", "m['k'][1]", "later")) {
            assertSameAsPlain(
                    "SELECT typeof(?), (?).tags[1], json_object('p', ?), to_json(?) FROM copied".replace("?", value));
        }
        assertSameAsPlain("SELECT json_group_array(p), json_group_array(t) FROM t");
    }

    @Test
    void textInAJsonColumnThatIsNoJsonIsKeptAndCanBeMended() {
        run("CREATE TABLE t AS FROM (VALUES (1, 'broken'), (2, '[1, 2]'), (3, '{'), (4, '4')) AS v(id, p)");
        table("t").updateSchema(schema -> schema.updateColumnDoc("p", "JSON"));

        assertRefused(INVALID, "Malformed JSON", "SELECT p[0] FROM t");
        run("DELETE FROM t WHERE id = 4");
        run("UPDATE t SET id = 0 WHERE id = 1");
        assertRows("FROM t WHERE NOT json_valid(p)", "0|broken", "3|{");
        run("UPDATE t SET p = json_array(p::VARCHAR) WHERE NOT json_valid(p)");
        assertRows("SELECT p[0] FROM t", "\"broken\"", "1", "\"{\"");
    }

    @Test
    void aJsonColumnThatIsReplacedByTextIsText() {
        both("CREATE TABLE t AS SELECT json_object('plan', 'pro') AS p");
        both("CREATE OR REPLACE TABLE t AS SELECT p ->> 'plan' AS p FROM t");

        assertRows("SELECT typeof(p), p = 'pro' FROM t", "VARCHAR|true");
    }

    @Test
    void aViewMeansWhatItMeantBeforeDuckDbChangedItsDefaults() {
        run("CREATE TABLE t AS SELECT 0 AS n, 'abc' AS s, NULL AS nothing");
        run("CREATE VIEW v AS SELECT list_transform([n], x -> x + 1), 1 // n, 1 % n, s ~ 'b', typeof(nothing) FROM t");

        assertRows("FROM v", "[1]|null|null|false|INTEGER");
    }

    @Test
    void aNamespaceMayHaveTheNameOfOneOfDuckDbsOwn() {
        for (String namespace : List.of("system", "memory", "temp", "main")) {
            run("CREATE SCHEMA " + namespace);
            run("CREATE TABLE %s.t AS SELECT DATE '2027-01-05' AS d".formatted(namespace));
            run("UPDATE %1$s.t SET d = (SELECT date_trunc('month', d) FROM %1$s.t)".formatted(namespace));
            assertRows("SELECT day(d) FROM %s.t".formatted(namespace), "1");
        }
    }

    @Test
    void aColumnIsNotDeclaredAsATypeThatItsOldValuesMayNotFit() {
        both("CREATE TABLE t (us TIMESTAMP, ms TIMESTAMP_MS, s TIMESTAMP_S, words VARCHAR, doc JSON)");
        both("INSERT INTO t VALUES ('2027-01-05 00:00:00.1234', '2027-01-05 00:00:00.123', NULL, 'no JSON', '{}')");

        assertRefused(INVALID, "old values", "ALTER TABLE t ALTER us TYPE TIMESTAMP_MS");
        assertRefused(INVALID, "old values", "ALTER TABLE t ALTER ms TYPE TIMESTAMP_S");
        assertRefused(INVALID, "old values", "ALTER TABLE t ALTER words TYPE JSON");

        both("ALTER TABLE t ALTER s TYPE TIMESTAMP_MS");
        both("ALTER TABLE t ALTER ms TYPE TIMESTAMP");
        both("ALTER TABLE t ALTER doc TYPE JSON");
        both("INSERT INTO t (ms, s) VALUES ('2027-01-05 00:00:00.1234', '2027-01-05 00:00:00.1234')");
        assertSameAsPlain("SELECT us::TEXT, ms::TEXT, s::TEXT, words FROM t");
    }

    @Test
    void aDeclaredTypeIsWidenedInsideListsAndMaps() {
        run("""
                CREATE TABLE t (l TIMESTAMP_S[], docs JSON[], k MAP(TIMESTAMP_S, STRUCT("a b" DECIMAL(9, 2))),
                    m MAP(TIMESTAMP_S, TIMESTAMP_S[]), s STRUCT(l TIMESTAMP_S[])[])""");

        List.of(
                        "l.element TYPE TIMESTAMP",
                        "docs.element TYPE JSON",
                        "docs.element TYPE VARCHAR",
                        "k.key TYPE TIMESTAMP",
                        "m.value.element TYPE TIMESTAMP_MS",
                        "s.element.l.element TYPE TIMESTAMP")
                .forEach(change -> run("ALTER TABLE t ALTER " + change));
        assertRefused(INVALID, "old values", "ALTER TABLE t ALTER m.value.element TYPE TIMESTAMP_S");
        run("INSERT INTO t VALUES ([?], ['x'], map([?], [NULL]), map([?], [[?]]), [{l: [?]}])"
                .replace("?", "TIMESTAMP '2027-01-05 00:00:00.1234'"));

        assertRows("SELECT docs[1] FROM t", "x");
        assertRows("""
                SELECT concat_ws(' ', microsecond(l[1]), microsecond(map_keys(k)[1]), microsecond(map_keys(m)[1]),
                    microsecond(map_values(m)[1][1]), microsecond(s[1].l[1])) FROM t""", "123400 123400 0 123000 123400");
    }

    @Test
    void aColumnIsNotChangedToATypeThatIsStoredAsAWiderOne() {
        run("CREATE TABLE t (i INTEGER, words VARCHAR, d DECIMAL(9, 0))");

        for (String change : List.of(
                "i TYPE TINYINT",
                "i TYPE INT2",
                "i TYPE UTINYINT",
                "i TYPE USMALLINT",
                "i TYPE UINTEGER",
                "d TYPE UBIGINT",
                "d TYPE UHUGEINT",
                "words TYPE ENUM('a', 'b')")) {
            assertRefused(INVALID, "old values", "ALTER TABLE t ALTER " + change);
        }

        List.of("i TYPE INT4", "i TYPE BIGINT", "words TYPE TEXT", "d TYPE HUGEINT")
                .forEach(change -> run("ALTER TABLE t ALTER " + change));
    }

    @Test
    void aTableThatNeverHadARowIsReplacedAsAnyOther() {
        run("CREATE TABLE t (id INTEGER)");
        run("CREATE OR REPLACE TABLE t (id VARCHAR, n INTEGER NOT NULL)");

        assertRows("SELECT column_type FROM (DESCRIBE FROM t)", "VARCHAR", "INTEGER");
    }

    @Test
    void aStructKeepsItsLastField() {
        run("CREATE TABLE t AS SELECT 1 AS id, {x: 1} AS s");

        assertRefused(INVALID, "last field", "ALTER TABLE t DROP COLUMN s.x");
        table("t").updateSchema(schema -> schema.deleteColumn("s.x"));
        assertRefused(UNSUPPORTED, "struct with no fields", "FROM t");
    }

    @Test
    void unsignedNumbersAreWidenedAtAnyDepth() {
        assertRows(
                "SELECT [18446744073709551615::UBIGINT], {uinteger: [4294967295::UINTEGER], b: 255::UTINYINT}",
                rows("SELECT [18446744073709551615::DECIMAL(20, 0)], {uinteger: [4294967295], b: 255}")
                        .getFirst());
    }

    @Test
    void aLongIntervalKeepsItsLength() {
        assertRows(
                "SELECT to_hours(3000001), -to_hours(3000001), [INTERVAL 25 HOUR]",
                rows("SELECT INTERVAL '125000 days 1 hour', -INTERVAL '125000 days 1 hour', [to_hours(25)]")
                        .getFirst());
        assertRefused(INVALID, "nested interval", "SELECT [to_hours(3000001)]");
    }

    @Test
    void aCollationIsNotDroppedInSilence() {
        assertRefused(UNSUPPORTED, "collation", "CREATE TABLE t AS SELECT 'A' COLLATE NOCASE AS s");
        run("CREATE TABLE t AS SELECT s COLLATE C AS s FROM (SELECT 'A' COLLATE NOCASE AS s)");

        assertRows("SELECT s = 'a' FROM t", "false");
    }

    @Test
    void aNamespaceWithADotIsNeverTakenForANestedOne() {
        tenant.createNamespace(Namespace.of("app.old"));
        run("CREATE TABLE \"app.old\".t AS SELECT 1 AS n");
        assertThat(tenant.tables(Namespace.of("app.old"))).hasSize(1);
        List.of("CREATE SCHEMA app.old", "CREATE TABLE app.old.t AS SELECT 2 AS n")
                .forEach(this::run);

        assertRefused(INVALID, "both exist", "DELETE FROM \"app.old\".t");
        assertRows("FROM app.old.t", "2");
    }

    @Test
    void nowIsTheStatementsOwnTime() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        rows("SELECT 1");
        streaming.run(tenant, "INSERT INTO t VALUES (2)");
        long before = Instant.now().toEpochMilli();

        assertThat(Long.parseLong(rows("SELECT epoch_ms(now())").getFirst()))
                .isBetween(before, Instant.now().toEpochMilli());
        streaming.run(tenant, "INSERT INTO t VALUES (3)");
        assertRows("FROM t AT (TIMESTAMP => now())", "1", "2", "3");
    }

    @Test
    void aPartitionFieldsIdAndNameMeanOneThingInAllSpecs() {
        run("CREATE TABLE t PARTITIONED BY (day(seen), bucket(4, id)) AS SELECT 1 AS id, DATE '2027-01-05' AS seen");
        for (String fields : List.of("month(seen), bucket(8, id)", "bucket(4, id)", "day(seen), bucket(4, id)")) {
            run("ALTER TABLE t SET PARTITIONED BY (%s)".formatted(fields));
            run("INSERT INTO t FROM t LIMIT 1");
        }

        Table loaded = Draft.load(tenant, name("t")).table();
        assertThat(loaded.specs()).hasSize(3);
        assertThat(Partitioning.partitionType(loaded).fields())
                .extracting(Types.NestedField::name)
                .hasSize(4)
                .doesNotHaveDuplicates();
        assertRows("SELECT count(*) FROM t", "4");
        run("CREATE OR REPLACE TABLE t PARTITIONED BY (day(seen), month(other)) AS SELECT *, seen AS other FROM t");
        assertRows("SELECT count(*) FROM t", "4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW v AS SELECT {'b': 1} AS a, 2 AS \"a.b\"",
                "CREATE TABLE t WITH ('commit.manifest.target-size-bytes' = '8MB') AS SELECT 1 AS n",
                "CREATE TABLE t PARTITIONED BY (\"a b\", a_x20b) AS SELECT 1 AS \"a b\", 2 AS a_x20b"
            })
    void whatIcebergRefusesIsTheStatementsOwnFailure(String sql) {
        assertRefused(INVALID, "", sql);
    }
}
