package io.tallyhouse.bench.demo;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/** One tenant of the demo, using the Java client as any application would. */
final class Customer {
    static final TableIdentifier TABLE = TableIdentifier.of("web", "views");
    static final int ROWS_PER_COMMIT = 50;

    private static final List<String> PAGES = List.of("/", "/pricing", "/docs", "/sign-up", "/checkout");
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            required(2, "at", Types.TimestampType.withZone()),
            required(3, "page", Types.StringType.get()),
            optional(4, "revenue", Types.DecimalType.of(9, 2)));

    record Findings(int commits, int rows, boolean exact, String busiestPage, BigDecimal revenue) {}

    private final TenantCredentials credentials;
    private final Table table;
    private final SplittableRandom random;
    private final List<Record> written = new ArrayList<>();
    private final List<Long> snapshotIds = new ArrayList<>();
    private final List<Long> uploadNanos = new ArrayList<>();
    private final List<Long> commitNanos = new ArrayList<>();

    Customer(Tallyhouse house, TenantCredentials credentials) {
        this.credentials = credentials;
        this.random = new SplittableRandom(credentials.name().hashCode());
        Tenant tenant = house.tenant(credentials);
        tenant.createNamespace(TABLE.namespace());
        this.table = tenant.createTable(
                TABLE, SCHEMA, PartitionSpec.builderFor(SCHEMA).day("at").build(), Map.of());
    }

    String name() {
        return credentials.name();
    }

    URI leader() {
        return table.leader().orElseThrow(() -> Failure.UNAVAILABLE.because("no commit of " + name() + " has landed"));
    }

    List<Long> uploadNanos() {
        return uploadNanos;
    }

    List<Long> commitNanos() {
        return commitNanos;
    }

    void stream(int commits, Runnable afterEach) {
        for (int commit = 0; commit < commits; commit++) {
            List<Record> rows = IntStream.range(0, ROWS_PER_COMMIT)
                    .mapToObj(row -> event(written.size() + (long) row))
                    .toList();
            long startNanos = System.nanoTime();
            List<DataFile> files = table.write(rows);
            long uploadedNanos = System.nanoTime();
            snapshotIds.add(table.commit(Commit.append(files)));
            commitNanos.add(System.nanoTime() - uploadedNanos);
            uploadNanos.add(uploadedNanos - startNanos);
            written.addAll(rows);
            afterEach.run();
        }
    }

    Findings readBack(Tallyhouse through) {
        List<Record> read;
        try (Pin pin = through.tenant(credentials).table(TABLE).pin();
                CloseableIterable<Record> rows = pin.rows()) {
            read = Streams.stream(rows)
                    .sorted(Comparator.comparing(row -> (Long) row.getField("id")))
                    .toList();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
        Map<Object, Long> views =
                read.stream().collect(Collectors.groupingBy(row -> row.getField("page"), Collectors.counting()));
        return new Findings(
                snapshotIds.size(),
                read.size(),
                read.equals(written) && Set.copyOf(snapshotIds).size() == snapshotIds.size(),
                views.entrySet().stream()
                        .max(Map.Entry.comparingByValue())
                        .map(page -> page.getKey().toString())
                        .orElse(""),
                read.stream()
                        .map(row -> (BigDecimal) row.getField("revenue"))
                        .filter(Objects::nonNull)
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
    }

    boolean isKeptOutOf(Tallyhouse house, Customer other) {
        try {
            house.tenant(new TenantCredentials(other.name(), credentials.clientId(), credentials.clientSecret()))
                    .table(TABLE);
            return false;
        } catch (RequestException refused) {
            return refused.failure() == Failure.FORBIDDEN;
        }
    }

    private Record event(long id) {
        String page = PAGES.get(random.nextInt(PAGES.size()));
        Record row = GenericRecord.create(table.schema());
        row.setField("id", id);
        row.setField("at", OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS));
        row.setField("page", page);
        row.setField("revenue", page.equals("/checkout") ? BigDecimal.valueOf(random.nextLong(500, 20_000), 2) : null);
        return row;
    }
}
