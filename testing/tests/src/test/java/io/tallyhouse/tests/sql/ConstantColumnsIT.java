package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Filters over a column that is a constant, because a file lacks it or because the query says so. DuckDB's fault shows at random,
 * and needs a first batch that has fewer rows than the dictionary has entries, which {@code id >= 43000} gives.
 */
class ConstantColumnsIT extends SqlTest {
    private static final int TRIES = 8;
    private static final String ROWS =
            "SELECT range AS id, 'c' || range % 50 AS country, range % 50 AS place, {a: 1} AS s FROM range(100000)";
    private static final String FILTER = "id >= 43000 AND starts_with(country, lower(coalesce(home, 'C3')))";
    private static final String MATCHING = "12540";

    @BeforeEach
    void createTable() {
        run("CREATE TABLE t AS " + ROWS);
        run("ALTER TABLE t ADD COLUMN home VARCHAR");
    }

    @Test
    void aColumnThatFilesLack() {
        run("ALTER TABLE t ADD COLUMN lim BIGINT");
        run("ALTER TABLE t ADD COLUMN extra STRUCT(home VARCHAR)");
        run("ALTER TABLE t ADD COLUMN props JSON");
        run("ALTER TABLE t ADD COLUMN s.home VARCHAR");
        run("CREATE VIEW v AS SELECT id, country, coalesce(home, 'C3') AS prefix FROM t");
        assertAlways(MATCHING, "FROM t WHERE " + FILTER);
        assertAlways(MATCHING, "FROM t WHERE " + FILTER.replace("home", "extra.home"));
        assertAlways(MATCHING, "FROM t WHERE " + FILTER.replace("home", "s.home"));
        assertAlways(MATCHING, "FROM t WHERE " + FILTER.replace("home", "props ->> 'home'"));
        assertAlways(MATCHING, "FROM v WHERE id >= 43000 AND starts_with(country, lower(prefix))");
        assertAlways("45600", "FROM t WHERE id >= 43000 AND (place < 0 OR place >= ifnull(lim, 10))");
    }

    @Test
    void aQuerysOwnConstant() {
        String own = "SELECT id, country, place, 'C3' AS home, 10 AS lim FROM t";
        run("CREATE VIEW v AS " + own);
        assertAlways(MATCHING, "FROM (%s) WHERE %s".formatted(own, FILTER));
        assertAlways(MATCHING, "FROM v WHERE " + FILTER);
        assertAlways("45600", "FROM v WHERE id >= 43000 AND (place < 0 OR place >= coalesce(lim, 0))");
        assertAlways(
                "25080",
                "FROM (SELECT id, country, NULL::VARCHAR AS home FROM t UNION ALL SELECT id, country, home FROM t) WHERE "
                        + FILTER);
    }

    @Test
    void evenIfThePlanCannotBeRead() {
        assertAlways(MATCHING, "FROM t WHERE %s HAVING count(*)::BIGNUM > 1::BIGNUM".formatted(FILTER));
    }

    @Test
    void andIsRefusedWhereNoConstantIsFolded() {
        assertRefused(
                UNSUPPORTED,
                "write its value",
                "FROM t WHERE place::DOUBLE > coalesce(pi(), pi()) AND signbit(id * '-0.0'::DOUBLE)");
    }

    @Test
    void writesPickTheRightRows() {
        for (int round = 0; round < TRIES; round++) {
            for (String write : new String[] {
                "DELETE FROM w WHERE " + FILTER,
                "UPDATE w SET place = -1 WHERE " + FILTER,
                "MERGE INTO w USING (SELECT id FROM t WHERE %s) f ON w.id = f.id WHEN MATCHED THEN DELETE"
                        .formatted(FILTER)
            }) {
                run("CREATE OR REPLACE TABLE w AS " + ROWS);
                run("ALTER TABLE w ADD COLUMN home VARCHAR");
                run(write);
                assertThat(rows("SELECT 100000 - count(*) FROM w WHERE place >= 0"))
                        .as(write)
                        .containsExactly(MATCHING);
            }
        }
    }

    @Test
    void suchFiltersStillSkipFiles() {
        run("INSERT INTO t (id, country) VALUES (-1, 'c3')");
        String filter = " WHERE id < 0 AND starts_with(country, lower(coalesce(home, 'C3')))";
        assertThat(run("FROM t" + filter).filesRead()).isOne();
        assertThat(run("FROM (SELECT id, country, 'C3' AS home FROM t)" + filter)
                        .filesRead())
                .isOne();
    }

    private void assertAlways(String count, String from) {
        assertRows("SELECT count(*) " + from, count);
        for (int round = 1; round < TRIES; round++) {
            assertThat(rows("SELECT count(*) " + from)).as(from).containsExactly(count);
        }
    }
}
