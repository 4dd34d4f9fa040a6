package io.tallyhouse.bench.query;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.query.Race.Timed;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Types;

/** One query after another, each with another filter, over a table of 10,000 rows in 10 files. */
public final class SmallQueries {
    private static final int FILES = 10;
    private static final int ROWS_PER_FILE = 1_000;
    private static final int WARM_UP_QUERIES = 50;

    /** @param firstMs the tenant's very first query, for which no process is warm and no file is cached */
    public record Times(double firstMs, Latency warm, boolean sameAnswers) {}

    private SmallQueries() {}

    public static Times run(Tenant tenant, PlainDuck plain, int count) {
        fill(tenant);
        plain.run("CREATE TABLE events AS SELECT range AS id, 'kind' || range % 5 AS kind FROM range("
                + FILES * ROWS_PER_FILE + ")");
        Queries queries = tenant.queries().in("app");
        List<Double> timesMs = new ArrayList<>();
        boolean sameAnswers = true;
        for (int number = 0; number < WARM_UP_QUERIES + count; number++) {
            String sql = "SELECT kind, count(*), sum(id) FROM events WHERE id >= %d GROUP BY kind"
                    .formatted(number * 37 % (FILES * ROWS_PER_FILE));
            Timed ours = Timed.of(() -> Race.rows(queries, sql));
            timesMs.add(ours.ms());
            sameAnswers &= ours.rows().equals(Timed.of(() -> plain.rows(sql)).rows());
        }
        return new Times(
                timesMs.getFirst(),
                Latency.of(timesMs.stream().skip(WARM_UP_QUERIES).mapToLong(ms -> (long) (ms * 1e6))),
                sameAnswers);
    }

    private static void fill(Tenant tenant) {
        tenant.createNamespace(Namespace.of("app"));
        Table table = tenant.createTable(
                TableIdentifier.of("app", "events"),
                new Schema(
                        Types.NestedField.required(1, "id", Types.LongType.get()),
                        Types.NestedField.required(2, "kind", Types.StringType.get())));
        GenericRecord blank = GenericRecord.create(table.schema());
        for (long first = 0; first < FILES * ROWS_PER_FILE; first += ROWS_PER_FILE) {
            table.append(LongStream.range(first, first + ROWS_PER_FILE)
                    .mapToObj(id -> blank.copy("id", id, "kind", "kind" + id % 5))
                    .toList());
        }
    }
}
