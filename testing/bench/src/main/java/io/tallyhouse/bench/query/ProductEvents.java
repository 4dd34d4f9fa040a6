package io.tallyhouse.bench.query;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;

/** A month of a product's events, a file a day, from users of whom a few are far busier than the rest. */
public record ProductEvents(Path directory, long rows) implements DataSet {
    private static final int DAYS = 30;
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.optional(1, "ts", Types.TimestampType.withZone()),
            Types.NestedField.optional(2, "user_id", Types.LongType.get()),
            Types.NestedField.optional(3, "event", Types.StringType.get()),
            Types.NestedField.optional(4, "page", Types.StringType.get()),
            Types.NestedField.optional(5, "properties", Types.StringType.get()));

    @Override
    public void generate() {
        IntStream.range(0, DAYS).parallel().forEach(day -> {
            try (PlainDuck duck = new PlainDuck(1)) {
                duck.run(copy(day));
            } catch (SQLException failed) {
                throw new IllegalStateException("cannot write " + path(day), failed);
            }
        });
    }

    @Override
    public long load(Tenant tenant, Namespace namespace) {
        Table table = tenant.createTable(
                TableIdentifier.of(namespace, "actions"),
                SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("compaction.enabled", "false"));
        List<DataFile> files = IntStream.range(0, DAYS)
                .parallel()
                .mapToObj(day -> Tpch.upload(table, path(day)))
                .toList();
        table.commit(Commit.append(files));
        return files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
    }

    @Override
    public List<String> localViews() {
        return List.of("CREATE OR REPLACE VIEW actions AS FROM read_parquet('%s/%d-day-*.parquet')"
                .formatted(directory, rows));
    }

    @Override
    public List<Question> questions() {
        return List.of(
                question("count", "SELECT count(*) FROM actions"),
                question("top pages", "SELECT page, count(*) FROM actions GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"),
                question("actives", "SELECT ts::DATE, count(DISTINCT user_id) FROM actions GROUP BY 1"),
                question("funnel", """
                    SELECT count(viewed), count(*) FILTER (joined > viewed), count(*) FILTER (joined > viewed AND bought > joined)
                    FROM (SELECT min(ts) FILTER (event = 'view') AS viewed, min(ts) FILTER (event = 'sign_up') AS joined,
                        max(ts) FILTER (event = 'buy') AS bought FROM actions GROUP BY user_id)"""),
                question("retention", """
                    WITH weeks AS (SELECT DISTINCT user_id, epoch_ms(ts) // 604800000 AS week FROM actions)
                    SELECT cohort, week - cohort, count(*) FROM weeks
                    JOIN (SELECT user_id, min(week) AS cohort FROM weeks GROUP BY 1) USING (user_id) GROUP BY ALL"""),
                question("sessions", """
                    SELECT count(*) FILTER (gap IS NULL OR gap > 1800000)
                    FROM (SELECT epoch_ms(ts) - lag(epoch_ms(ts)) OVER (PARTITION BY user_id ORDER BY ts) AS gap
                        FROM actions WHERE ts >= '2027-01-24')"""),
                question("timeline", "SELECT epoch_us(ts), event, page FROM actions WHERE user_id = 4711"),
                question(
                        "property",
                        "SELECT properties ->> 'plan', count(*) FROM actions WHERE ts >= '2027-01-24' GROUP BY 1"));
    }

    private static Question question(String name, String sql) {
        return new Question(name, List.of(sql));
    }

    private String copy(int day) {
        return String.format(Locale.ROOT, """
            COPY (SELECT TIMESTAMPTZ '2027-01-01 00:00:00+00' + to_microseconds(n * (86400000000 // %1$d)) AS ts,
                CAST(pow(hash(n, 1) %% 1000000 / 1e6, 3) * %1$d AS BIGINT) AS user_id,
                ['view', 'view', 'view', 'click', 'click', 'sign_up', 'buy'][CAST(hash(n, 2) %% 7 AS INT) + 1] AS event,
                '/page/' || hash(n, 3) %% 499 AS page,
                '{"plan":"plan' || hash(n, 4) %% 11 || '","trace":"' || md5(n::TEXT) || md5((-n)::TEXT) || '"}' AS properties
            FROM range(%2$d, %2$d + %1$d) AS t(n))
            TO '%3$s' (COMPRESSION zstd, FIELD_IDS {ts: 1, user_id: 2, event: 3, page: 4, properties: 5})""", rows / DAYS, day * (rows / DAYS), path(day));
    }

    private Path path(int day) {
        return directory.resolve("%d-day-%02d.parquet".formatted(rows, day));
    }
}
