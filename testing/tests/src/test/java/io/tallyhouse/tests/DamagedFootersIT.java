package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A posted file whose footer has one wrong bit must be refused, or else be read as it was written. */
class DamagedFootersIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private static final String ROW = "SELECT TIMESTAMPTZ '2027-01-05 00:00:00Z' AS seen";

    /** Thrift for the logical type TIMESTAMP, in UTC, with the unit MICROS in its last byte. */
    private static final byte[] MICROSECONDS = HexFormat.of().parseHex("8c111c2c");

    private final Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());

    @TempDir
    Path directory;

    @Test
    void aDamagedNameOfTheSchemaStopsNoQuery() throws Exception {
        postWithWrongBit("duckdb_schema".getBytes(UTF_8), 0x80);

        assertYears();
    }

    @Test
    void aDamagedUnitOfTimeChangesNoValue() throws Exception {
        postWithWrongBit(MICROSECONDS, 0x10);

        assertYears();
    }

    /** Posts a sound file, and then a copy with a wrong bit in the last byte of {@code part}. */
    private void postWithWrongBit(byte[] part, int bit) throws Exception {
        Path path = directory.resolve("row.parquet");
        try (PlainDuck duck = new PlainDuck(1)) {
            duck.run("COPY (%s) TO '%s' (FIELD_IDS {seen: 1})".formatted(ROW, path));
        }
        byte[] file = Files.readAllBytes(path);
        sql("CREATE TABLE t (seen TIMESTAMPTZ)");
        post(file);
        assertYears();
        assertThat(file).containsSequence(part);
        file[Bytes.indexOf(file, part) + part.length - 1] ^= (byte) bit;
        try {
            post(file);
        } catch (RequestException refusal) {
            assertThat(refusal.failure()).isEqualTo(Failure.INVALID);
        }
    }

    private void post(byte[] file) {
        tenant.table(TableIdentifier.of("app", "t")).appendFile(file, UUID.randomUUID());
    }

    private void assertYears() {
        assertThat(sql("SELECT string_agg(DISTINCT year(seen)::TEXT) FROM t")).isEqualTo("2027");
    }

    private String sql(String query) {
        return tenant.queries()
                .in("app")
                .run(query)
                .rows()
                .rows()
                .toList()
                .getFirst()
                .get(0)
                .asText();
    }
}
