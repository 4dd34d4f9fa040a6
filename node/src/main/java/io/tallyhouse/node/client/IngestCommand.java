package io.tallyhouse.node.client;

import io.tallyhouse.client.Events;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.worker.ingest.EventDefinitions;
import io.tallyhouse.worker.ingest.text.Event;
import io.tallyhouse.worker.ingest.text.EventReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        sortOptions = false,
        description = {
            "Add a file's events to a table: JSON Lines, a JSON array or CSV, gzipped or not, or Parquet.",
            "A large file goes in parts, each all or nothing. If one fails, the message says how to go on."
        },
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse ingest web.views views.jsonl.gz --create",
            "  tallyhouse ingest shop.orders export.csv -o timezone=Europe/Berlin -o decimal-mark=comma"
        })
public final class IngestCommand extends ClientCommand {
    private static final Set<String> OPTIONS =
            Set.of("format", "charset", "delimiter", "decimal-mark", "timezone", "epoch-unit", "ignore");

    @Parameters(index = "0", paramLabel = TABLE)
    String table;

    @Parameters(index = "1", paramLabel = "FILE", description = "- is standard input, which cannot be Parquet.")
    Path file;

    @Option(names = "--create", description = "Make the table from the first events if it is missing.")
    boolean create;

    @Option(
            names = "--partition-by",
            paramLabel = "FIELD",
            description = "The time whose day partitions a new table, or none.")
    @Nullable
    String partitionBy;

    @Option(
            names = {"-o", "--option"},
            paramLabel = "NAME=VALUE",
            description =
                    "How to read the file: format, charset, delimiter, decimal-mark, timezone, epoch-unit or ignore.")
    Map<String, String> given = new HashMap<>();

    @Option(
            names = "--part-chars",
            paramLabel = "N",
            description = "About how much text goes in one request (default: ${DEFAULT-VALUE}).")
    int partChars = 4 << 20;

    @Option(names = "--skip", paramLabel = "N", description = "Start after this many events.")
    long skipped;

    @Option(
            names = "--key",
            paramLabel = "UUID",
            description = "The key of the first request, to resend one whose outcome is unknown.")
    UUID key = UUIDUtil.generateUuidV7();

    @Mixin
    TenantOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!OPTIONS.containsAll(given.keySet())) {
            throw Failure.INVALID.because("the options are " + new TreeSet<>(OPTIONS));
        }
        EventOptions reading = EventOptions.parse(name -> Optional.ofNullable(given.get(name)));
        TableIdentifier name = Names.table(table);
        options.asTenant(tenant -> {
            if (ParquetEvents.isParquet(file)) {
                try (ParquetEvents rows = new ParquetEvents(file, reading.ignored())) {
                    send(tableFor(rows, reading, tenant, name).events(), rows::next, Optional.empty());
                }
                return;
            }
            try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file);
                    EventReader text = new EventReader(bytes, reading, Long.MAX_VALUE - 1)) {
                Events events = tenant.events(name).with("create", Boolean.toString(create));
                send(
                        partitionBy == null ? events : events.with("partition-by", partitionBy),
                        text::next,
                        text.delimiter());
            }
        });
        return 0;
    }

    /** Parquet says what its types are, so none is guessed. */
    private Table tableFor(ParquetEvents rows, EventOptions reading, Tenant tenant, TableIdentifier name)
            throws IOException {
        Table target;
        try {
            target = tenant.table(name);
        } catch (RequestException missing) {
            if (!create || missing.failure() != Failure.NO_SUCH_TABLE) {
                throw missing;
            }
            Schema schema = rows.schema();
            PartitionSpec byDay = EventDefinitions.byDay(schema, Optional.ofNullable(partitionBy));
            // A first part that is refused must leave no table behind.
            try (ParquetEvents again = new ParquetEvents(file, reading.ignored())) {
                skip(again::next);
                EventPart.read(again::next, Optional.empty(), partChars).rehearse(byDay, given);
            }
            target = tenant.createTable(name, schema, byDay, Map.of());
        }
        rows.checkColumns(target.schema());
        return target;
    }

    private void send(Events route, Supplier<@Nullable Event> source, Optional<Character> delimiter) {
        Events events = route;
        for (Map.Entry<String, String> option : given.entrySet()) {
            events = events.with(option.getKey(), option.getValue());
        }
        events = EventPart.describe(events, delimiter);
        PrintWriter progress = spec.commandLine().getErr();
        Thread interrupted = new Thread(() -> progress.println("Stopped. " + howToGoOn(true)));
        Runtime.getRuntime().addShutdownHook(interrupted);
        long before = skipped;
        long startNanos = System.nanoTime();
        try {
            skip(source);
            Receipt last = null;
            for (EventPart part = EventPart.read(source, delimiter, partChars);
                    !part.isEmpty();
                    part = EventPart.read(source, delimiter, partChars)) {
                last = part.post(events, key);
                advance(last.rows());
                progress.printf(
                        Locale.ROOT,
                        "%,d events in, %,.0f a second%n",
                        skipped,
                        (skipped - before) * 1e9 / (System.nanoTime() - startNanos));
            }
            if (last == null) {
                throw Failure.INVALID.because("there are no events");
            }
            print(new TreeMap<>(Map.of("snapshot-id", last.snapshotId(), "rows", skipped - before)));
        } catch (RequestException failed) {
            throw failed.failure()
                    .because(
                            file + ": " + failed.getMessage() + "\n" + howToGoOn(failed.failure() == Failure.UNKNOWN),
                            failed);
        } finally {
            Runtime.getRuntime().removeShutdownHook(interrupted);
        }
    }

    private void skip(Supplier<@Nullable Event> source) {
        for (long passed = 0; passed < skipped; passed++) {
            if (source.get() == null) {
                throw Failure.INVALID.because("there are only %d events to skip".formatted(passed));
            }
        }
    }

    private synchronized void advance(long rows) {
        skipped += rows;
        key = UUIDUtil.generateUuidV7();
    }

    private synchronized String howToGoOn(boolean unknown) {
        if (unknown) {
            return "The first %d events are in, and the next part may be. To go on, add --skip %d --key %s"
                    .formatted(skipped, skipped, key);
        }
        return skipped == 0
                ? "Nothing was added."
                : "The first %d events are in. To go on, add --skip %d".formatted(skipped, skipped);
    }
}
