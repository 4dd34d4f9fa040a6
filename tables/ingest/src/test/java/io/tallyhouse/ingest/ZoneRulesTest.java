package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.ZoneOffsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ZoneRulesTest {
    /** If a new DuckDB fails this, take the Joda-Time that has the same release of the time zone database. */
    @Test
    void everyZoneHasDuckDbsOffsets() throws SQLException {
        Map<String, Instant> differences = new TreeMap<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                PreparedStatement clocks = duckDb.prepareStatement("""
                        SELECT range, epoch(timezone(?, to_timestamp(range)))::BIGINT
                        FROM (FROM range(-2100000000, 1735000000, 9000001) UNION ALL FROM range(1735000000, 1900000000, 300007))""")) {
            for (String name : ZoneId.getAvailableZoneIds()) {
                clocks.setString(1, name);
                try (ResultSet rows = clocks.executeQuery()) {
                    while (rows.next()) {
                        Instant instant = Instant.ofEpochSecond(rows.getLong(1));
                        if (!agrees(ZoneId.of(name), instant, rows.getLong(2))) {
                            differences.putIfAbsent(name, instant);
                        }
                    }
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    private static boolean agrees(ZoneId zone, Instant instant, long clockSeconds) {
        ZoneOffset offset = ZoneOffset.ofTotalSeconds((int) (clockSeconds - instant.getEpochSecond()));
        return ZoneOffsets.at(zone, instant).equals(offset)
                && ZoneOffsets.validFor(zone, LocalDateTime.ofInstant(instant, offset))
                        .contains(offset);
    }
}
