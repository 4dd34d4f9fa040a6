package io.tallyhouse.cli.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.DottedNames;
import io.tallyhouse.cli.MissingTables;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.Events;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.ingest.EventDefinitions;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.EventReader;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.Receipt;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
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
    private static final Set<String> OPTIONS = Sets.union(EventOptions.NAMES, Set.of("partition-by"));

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
                    "How to read the file: format, charset, delimiter, quote, skip-lines, total-row, null, decimal-mark, thousands, unit, leading-zeros, date-order, timezone, epoch-unit, types, ignore, exact, on-error, dedupe, events-path or partition-by.")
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
    @Nullable
    UUID key;

    @Mixin
    TenantOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!OPTIONS.containsAll(given.keySet())) {
            throw Failure.INVALID.because("the options are " + new TreeSet<>(OPTIONS));
        }
        if (partitionBy != null) {
            given.put("partition-by", partitionBy);
        }
        EventOptions reading = EventOptions.parse(name -> Optional.ofNullable(given.get(name)));
        TableIdentifier name = DottedNames.table(table);
        checkArgument(
                !Files.isDirectory(file), "%s is a folder; load a folder of Parquet with `tallyhouse import`", file);
        IngestProgress progress = new IngestProgress(skipped, key);
        Thread interrupted = new Thread(() -> spec.commandLine().getErr().println("Stopped. " + progress.stop()));
        Runtime.getRuntime().addShutdownHook(interrupted);
        try {
            options.asTenant(tenant -> {
                if (ParquetEvents.isParquet(file)) {
                    sendParquet(tenant, name, reading, progress);
                } else {
                    sendText(tenant, name, reading, progress);
                }
            });
        } catch (RequestException | UncheckedIOException failed) {
            throw progress.explain(file + ": " + failed.getMessage(), failed);
        } finally {
            Runtime.getRuntime().removeShutdownHook(interrupted);
        }
        return 0;
    }

    private void sendText(Tenant tenant, TableIdentifier name, EventOptions reading, IngestProgress progress)
            throws IOException {
        try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file);
                EventReader text = new EventReader(bytes, reading, Long.MAX_VALUE - 1)) {
            // Only a part that makes the table goes by name, which may pass to another table at any time.
            Optional<Events> existing = find(tenant, name).map(Table::events);
            send(
                    existing.orElseGet(() -> tenant.events(name).with("create", Boolean.toString(create))),
                    Suppliers.memoize(
                            () -> existing.orElseGet(() -> tenant.table(name).events())),
                    text::next,
                    text.delimiter(),
                    progress);
        }
    }

    private void sendParquet(Tenant tenant, TableIdentifier name, EventOptions reading, IngestProgress progress)
            throws IOException {
        // Parquet travels as JSON, but its values have types, and none may be cut.
        given.put("exact", "true");
        try (ParquetEvents rows = new ParquetEvents(file, reading.ignored())) {
            Table target = create ? find(tenant, name).orElse(null) : tenant.table(name);
            if (target == null) {
                target = createTable(tenant, name, reading);
                progress.tableWasMade();
            }
            rows.fit(target.schema());
            if (target.properties().containsKey(Deduplication.KEY)) {
                given.putIfAbsent("dedupe", "false");
            }
            send(target.events(), target::events, rows::next, Optional.empty(), progress);
        }
    }

    private static Optional<Table> find(Tenant tenant, TableIdentifier name) {
        try {
            return Optional.of(tenant.table(name));
        } catch (RequestException missing) {
            if (missing.failure() != Failure.NO_SUCH_TABLE) {
                throw missing;
            }
            return Optional.empty();
        }
    }

    /** Parquet says what its types are, so none is guessed. A first part that is refused leaves no table behind. */
    private Table createTable(Tenant tenant, TableIdentifier name, EventOptions reading) throws IOException {
        try (ParquetEvents rows = new ParquetEvents(file, reading.ignored())) {
            Schema schema = rows.schema();
            PartitionSpec byDay = EventDefinitions.byDay(schema, Optional.ofNullable(given.get("partition-by")));
            rows.fit(schema);
            skip(rows::next);
            EventPart.read(rows::next, Optional.empty(), partChars, skipped).rehearse(byDay, given);
            return MissingTables.createOrLoad(tenant, name, byDay);
        }
    }

    private void send(
            Events first,
            Supplier<Events> later,
            Supplier<@Nullable Event> source,
            Optional<Character> delimiter,
            IngestProgress progress) {
        long startNanos = System.nanoTime();
        skip(source);
        PrintWriter err = spec.commandLine().getErr();
        IngestTotals totals = new IngestTotals();
        while (true) {
            EventPart part = EventPart.read(source, delimiter, partChars, progress.events());
            if (part.isEmpty()) {
                break;
            }
            Events events =
                    EventPart.describe(withOptions(progress.events() == skipped ? first : later.get()), delimiter);
            Receipt receipt = progress.send(partKey -> part.post(events, partKey));
            totals.add(receipt);
            receipt.rejected()
                    .forEach(event -> err.println(
                            "Left out " + CharMatcher.javaIsoControl().replaceFrom(event.message(), ' ')));
            err.printf(
                    Locale.ROOT,
                    "%,d events in, %,.0f a second%n",
                    progress.events(),
                    (progress.events() - skipped) * 1e9 / (System.nanoTime() - startNanos));
        }
        if (progress.events() == skipped) {
            throw Failure.INVALID.because("there are no events");
        }
        print(totals.fields("skip".equals(given.get("on-error"))));
    }

    private Events withOptions(Events route) {
        Events events = route;
        for (Map.Entry<String, String> option : given.entrySet()) {
            events = events.with(option.getKey(), option.getValue());
        }
        return events;
    }

    private void skip(Supplier<@Nullable Event> source) {
        for (long passed = 0; passed < skipped; passed++) {
            if (source.get() == null) {
                throw Failure.INVALID.because("there are only %d events to skip".formatted(passed));
            }
        }
    }
}
