package io.tallyhouse.bench;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.steady.StorageFileIO;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        sortOptions = false,
        description = "Time an Iceberg load, and the read of its manifest list, after each commit to a large table.",
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench load --files 1000000 --json load.json")
final class LoadBench extends Benchmark {
    private static final int COLUMNS = 10;
    private static final int FILES_PER_COMMIT = 1000;
    private static final int SECONDS_PER_FILE = 3;

    @Option(names = "--files", paramLabel = "N", description = "Files in the table (default: ${DEFAULT-VALUE}).")
    int files = 100_000;

    @Option(names = "--loads", paramLabel = "N", description = "Commits and loads to time (default: ${DEFAULT-VALUE}).")
    int loads = 1000;

    record LoadReport(
            long files,
            long listedFiles,
            int manifests,
            long firstLoadMs,
            long firstLoadAndListMs,
            Latency load,
            Latency loadAndList)
            implements Report {
        @Override
        public boolean passed() {
            return listedFiles == files;
        }

        @Override
        public void print(PrintWriter out) {
            WriterReport.line(out, "files", "%,d of %,d, in %d manifests".formatted(listedFiles, files, manifests));
            WriterReport.line(
                    out, "first load", "%,d ms, and %,d with its list".formatted(firstLoadMs, firstLoadAndListMs));
            WriterReport.line(out, "load", load);
            WriterReport.line(out, "with its list", loadAndList);
        }
    }

    @Override
    Workload workload() {
        return new Workload(1, loads, 0, 1, 1, 0, COLUMNS, COLUMNS, 1, 0, 1, 0, 86_400, 0);
    }

    @Override
    Report run(Target target, Workload workload) {
        Table table = fill(target);
        StorageFileIO io = new StorageFileIO(table.storage());
        long startNanos = System.nanoTime();
        var first = table.load().currentSnapshot();
        long firstLoadMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        List<ManifestFile> manifests = first.allManifests(io);
        long firstLoadAndListMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);

        LongStream.Builder loadNanos = LongStream.builder();
        LongStream.Builder listNanos = LongStream.builder();
        for (int load = 0; load < loads; load++) {
            table.commit(Commit.append(List.of(upload(table, files + load))));
            startNanos = System.nanoTime();
            var snapshot = table.load().currentSnapshot();
            loadNanos.add(System.nanoTime() - startNanos);
            manifests = snapshot.allManifests(io);
            listNanos.add(System.nanoTime() - startNanos);
        }
        long listed = manifests.stream()
                .mapToLong(manifest -> (long) manifest.addedFilesCount() + manifest.existingFilesCount())
                .sum();
        return new LoadReport(
                (long) files + loads,
                listed,
                manifests.size(),
                firstLoadMs,
                firstLoadAndListMs,
                Latency.of(loadNanos.build()),
                Latency.of(listNanos.build()));
    }

    private Table fill(Target target) {
        Tenant tenant = target.createTenant();
        Namespace namespace = Namespace.of("bench");
        tenant.createNamespace(namespace);
        Schema schema = EventFile.schema(COLUMNS);
        Table table = tenant.createTable(
                TableIdentifier.of(namespace, "large"),
                schema,
                EventFile.spec(schema),
                Map.of("compaction.enabled", "false"));
        Parallel.forEach(
                "Commits that fill the table",
                Math.ceilDiv(files, FILES_PER_COMMIT),
                Parallel.callers(),
                target.progress(),
                commit -> {
                    List<DataFile> added = IntStream.range(
                                    commit * FILES_PER_COMMIT, Math.min(files, (commit + 1) * FILES_PER_COMMIT))
                            .mapToObj(serial -> upload(table, serial))
                            .toList();
                    synchronized (this) {
                        table.commit(Commit.append(added));
                    }
                });
        return table;
    }

    private static DataFile upload(Table table, int serial) {
        EventFile file = new EventFile(serial, TimeUnit.SECONDS.toMicros((long) serial * SECONDS_PER_FILE), COLUMNS, 1);
        byte[] content = file.parquet();
        table.storage().put(file.location(table.location()), content);
        return file.dataFile(table.location(), content.length, table.spec());
    }
}
