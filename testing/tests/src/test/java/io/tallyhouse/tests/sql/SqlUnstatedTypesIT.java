package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A type that a statement leaves open rounds nothing in silence. */
class SqlUnstatedTypesIT extends SqlTest {
    @Test
    void aColumnMadeFromABareNullRefusesFractions() {
        run("CREATE TABLE t AS SELECT 1 AS id, NULL AS amount, [] AS parts, {net: NULL} AS price");
        run("COMMENT ON COLUMN t.amount IS 'In euros'");

        for (String write : List.of(
                "INSERT INTO t (amount) VALUES (2), (1.5)",
                "INSERT INTO t (amount) SELECT '1.5'",
                "INSERT INTO t (parts) VALUES ([1, 0.5])",
                "UPDATE t SET price = {net: 1.5}",
                "MERGE INTO t USING (SELECT 1 AS id, 3 / 2 AS n) s USING (id) WHEN MATCHED THEN UPDATE SET amount = n")) {
            assertRefused(INVALID, "would be rounded", write);
        }

        run("INSERT INTO t VALUES (1.5, 2.0, [3], {net: '4'}), (3, NULL, NULL, NULL)");
        run("UPDATE t SET amount = (SELECT max(amount) FROM t) WHERE id = 1");
        assertRows(
                "SELECT sum(id) = 6 AND sum(amount) = 4 AND max(parts[1]) = 3 AND max(price.net) = 4 FROM t", "true");
    }

    @Test
    void aColumnMadeFromABareNullRefusesTextThatOnlyLooksLikeAnInteger() {
        run("CREATE TABLE t AS SELECT NULL AS code");

        assertRefused(INVALID, "would lose its first character", "INSERT INTO t VALUES ('02134')");
        assertRefused(INVALID, "would lose its first character", "UPDATE t SET code = '+4930123'");

        run("INSERT INTO t VALUES ('0'), ('-10'), (007)");
        assertRows("SELECT sum(code) = -3 FROM t", "true");
    }

    @Test
    void aNumericInsideACastsStructOrMapNeedsItsScale() {
        for (String cast : List.of(
                "{a: 1.23456}::STRUCT(a numeric)",
                "CAST(MAP {'a': [1.23456]} AS MAP(text, DECIMAL[]))",
                "TRY_CAST([{a: {b: 1.23456}}] AS STRUCT(a STRUCT(b dec))[])",
                "1.23456::UNION(a numeric, b text)")) {
            assertRefused(UNSUPPORTED, "a precision and scale", "SELECT " + cast);
        }

        assertRows("SELECT ({numeric: 1.23456}::STRUCT(numeric NUMERIC(9, 5))).numeric = 1.23456", "true");
    }

    @Test
    void aBareNumericKeepsItsDecimalsInCastsViewsAndColumns() {
        run("CREATE TABLE rates AS SELECT 1.23456 AS rate");
        run("CREATE VIEW v AS SELECT rate::numeric AS rate FROM rates");
        run("CREATE TABLE made AS SELECT CAST(rate AS DECIMAL) AS a, 1.23456::numeric AS b FROM rates");
        run("CREATE TABLE declared (a NUMERIC NOT NULL, b STRUCT(decimal DECIMAL[]))");
        run("INSERT INTO declared VALUES (1.23456, {decimal: [1.23456]})");

        assertRows("SELECT rate = 1.23456 FROM v", "true");
        assertRows("SELECT numeric_scale FROM information_schema.columns WHERE table_name = 'v'", "18");
        assertRows("SELECT a = 1.23456 AND b = a FROM made", "true");
        assertRows("SELECT a = 1.23456 AND b.decimal[1] = a FROM declared", "true");
        assertRows("SELECT round((rate + 0.0004)::numeric, 2) = 1.23 AND '\\x4142' <> '' FROM rates", "true");
    }
}
