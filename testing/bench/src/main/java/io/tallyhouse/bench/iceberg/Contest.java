package io.tallyhouse.bench.iceberg;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/** Gives each contestant a round at each depth of history, one at a time, from one process with the stock client. */
public record Contest(
        int writers,
        int warmUpSeconds,
        int seconds,
        List<Integer> depths,
        List<Contestant> contestants,
        Endpoints tallyhouse,
        Endpoints reference) {
    public static final int COLUMNS = 10;
    public static final int ROWS = 4;
    static final String KEPT_SNAPSHOTS = "history.expire.max-snapshots-to-keep";

    private static final PrintWriter PROGRESS = new PrintWriter(System.err, true, StandardCharsets.UTF_8);

    public List<ContestantFigures> runIn(Children children) throws IOException {
        return List.of(children.ask(Contest.class.getName(), this, ContestantFigures[].class));
    }

    static void main() {
        try {
            Children.answer(Children.task(Contest.class).run());
            System.exit(0);
        } catch (IOException | InterruptedException | RuntimeException failed) {
            failed.printStackTrace(PROGRESS);
            System.exit(1);
        }
    }

    private List<ContestantFigures> run() throws IOException, InterruptedException {
        // Writers in processes of their own would not queue for each other's threads and connections.
        System.setProperty("iceberg.worker.num-threads", Integer.toString(2 * writers));
        System.setProperty("http.maxConnections", Integer.toString(writers));
        List<ContestantFigures> rounds = new ArrayList<>();
        for (int depth : depths) {
            for (Contestant contestant : contestants) {
                PROGRESS.printf("%s, with %,d snapshots a table%n", contestant, depth);
                rounds.add(round(contestant, depth));
            }
        }
        return rounds;
    }

    private ContestantFigures round(Contestant contestant, int depth) throws IOException, InterruptedException {
        Endpoints endpoints = contestant == Contestant.TALLYHOUSE ? tallyhouse : reference;
        List<RESTCatalog> clients = Parallel.map("Connecting", writers, writers, PROGRESS, endpoints::connect);
        Namespace namespace =
                Namespace.of("round_" + UUID.randomUUID().toString().substring(0, 8));
        clients.getFirst().createNamespace(namespace);
        List<TableAppender> all = Parallel.map("Filling tables", writers, writers, PROGRESS, index -> {
            TableIdentifier name = TableIdentifier.of(namespace, "t" + index);
            StockWriter stock = new StockWriter(create(clients.get(index), name, endpoints, depth));
            stock.fillHistory(depth);
            return contestant == Contestant.REFERENCE_RAW
                    ? new RawWriter(endpoints.of(index), name, stock.table())
                    : stock;
        });

        ClosedLoop.Result result = ClosedLoop.run(all, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(seconds));

        List<Table> fresh = Parallel.map(
                "Loading tables",
                writers,
                writers,
                PROGRESS,
                index -> clients.get((index + 1) % writers).loadTable(TableIdentifier.of(namespace, "t" + index)));
        List<String> problems = Parallel.map(
                        "Checking tables",
                        writers,
                        writers,
                        PROGRESS,
                        index -> all.get(index).problems(fresh.get(index)))
                .stream()
                .flatMap(List::stream)
                .toList();
        var metadata = TableAppender.metadata(fresh.getFirst());
        for (RESTCatalog client : clients) {
            client.close();
        }
        return new ContestantFigures(
                contestant,
                depth,
                result,
                metadata.snapshots().size(),
                TableMetadataParser.toJson(metadata).length(),
                Verdict.of(result.acknowledged(), problems));
    }

    private static Table create(RESTCatalog client, TableIdentifier name, Endpoints endpoints, int depth) {
        Schema schema = EventFile.schema(COLUMNS);
        return client.buildTable(name, schema)
                .withPartitionSpec(EventFile.spec(schema))
                .withProperty(KEPT_SNAPSHOTS, Integer.toString(depth))
                .withProperties(endpoints.tableProperties())
                .create();
    }
}
