package io.tallyhouse.query.engine.write;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.MisleadingStatistics;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.query.engine.sandbox.ChildUsage;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.util.UUIDUtil;

/**
 * Has the child write a query's rows to its own disk, then describes the files and uploads them. A large write is held back
 * now and then while its finished files are uploaded, so the disk does not limit its size.
 */
final class Outputs {
    private static final int MAX_FILES = 10_000;
    private static final int MAX_PARTITION_BYTES = 4 << 20;
    private static final int FILES_AT_ONCE = 8;

    /** How many more files than it has so far a write is taken to make, when its statistics are shared out among them. */
    private static final int EXPECTED_GROWTH = 8;

    private final Sandbox sandbox;
    private final Destination destination;
    private final Storage storage;
    private final Partitioning partitioning;
    private final AtomicInteger partitionBytes = new AtomicInteger();

    Outputs(Sandbox sandbox, Destination destination, Storage storage) {
        this.sandbox = sandbox;
        this.destination = destination;
        this.storage = storage;
        this.partitioning = new Partitioning(destination.spec());
    }

    List<DataFile> write(String query) {
        List<String> keys = partitioning.keys();
        if (keys.stream().anyMatch(key -> key.contains("murmur3"))) {
            sandbox.run(Murmur3.MACROS.toArray(String[]::new));
        }
        sandbox.clearOutputs();
        return CopyStatement.run(sandbox, query, destination.schema(), keys, this::copy);
    }

    private Supplier<List<DataFile>> copy(String statement) {
        List<DataFile> files = new ArrayList<>();
        partitionBytes.set(0);
        Optional<GatheredRows> gathered =
                partitioning.keys().isEmpty() ? Optional.empty() : Optional.of(new GatheredRows(sandbox));

        long rows = Long.parseLong(sandbox.runBeside(() -> makeRoom(files, gathered), statement));
        return () -> {
            List<String> rest = written(files.size());
            files.addAll(upload(describe(rest, files.size() + rest.size())));
            if (TableWriter.rowsIn(files) != rows) {
                throw new IllegalStateException("the files have %d of the %d rows that were written"
                        .formatted(TableWriter.rowsIn(files), rows));
            }
            return files;
        };
    }

    private void makeRoom(List<DataFile> uploaded, Optional<GatheredRows> gathered) {
        gathered.ifPresent(GatheredRows::checkRows);
        if (sandbox.scratchBytes() < sandbox.limits().diskBytes() / 8) {
            return;
        }
        List<String> written = written(uploaded.size());
        List<String> finished = sandbox.closed(written);
        gathered.ifPresent(
                rows -> rows.checkOpenFiles(List.copyOf(Sets.difference(Set.copyOf(written), Set.copyOf(finished)))));
        if (finished.isEmpty()) {
            return;
        }
        int expectedFiles = Math.min(MAX_FILES, EXPECTED_GROWTH * (uploaded.size() + finished.size()));
        sandbox.holdOutput(true);
        try {
            uploaded.addAll(upload(describe(finished, expectedFiles)));
            finished.forEach(path -> ChildUsage.delete(sandbox.resolve(path)));
        } finally {
            sandbox.holdOutput(false);
        }
    }

    private List<DataFile> upload(Map<String, DataFile> files) {
        return ParallelSteps.map(
                List.copyOf(files.entrySet()),
                FILES_AT_ONCE,
                file -> OutageRetries.run(() -> {
                    storage.put(file.getValue().location(), sandbox.resolve(file.getKey()));
                    return file.getValue();
                }));
    }

    private static String rowsOf(String path) {
        return "read_parquet(%s, hive_partitioning = false)".formatted(Sql.string(path));
    }

    private List<String> written(int uploadedFiles) {
        Path root = sandbox.resolve(Sandbox.OUTPUTS);
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(root)) {
            List<String> paths = all.filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
                    .limit(MAX_FILES + 1)
                    .map(path -> Sandbox.OUTPUTS + "/" + root.relativize(path))
                    .sorted()
                    .toList();
            if (uploadedFiles + paths.size() > MAX_FILES) {
                throw Failure.TOO_LARGE.because(
                        "a statement can write at most 10,000 files; write fewer partitions at a time");
            }
            return paths;
        } catch (IOException problem) {
            throw diskFailure(problem);
        }
    }

    private List<Partition> partitions(List<String> paths) {
        if (destination.spec().fields().isEmpty()) {
            return Collections.nCopies(paths.size(), new Partition(List.of()));
        }

        return ParallelSteps.map(paths, FILES_AT_ONCE, path -> {
            String firstRow = "SELECT to_json(%s) FROM %s LIMIT 1".formatted(partitioning.sourceValues(), rowsOf(path));
            Partition partition = partitioning.partition(Sql.json(sandbox.runAside(firstRow)), path);
            if (partitionBytes.addAndGet(Partitions.requireShort(destination.spec(), partition))
                    > MAX_PARTITION_BYTES) {
                throw Failure.TOO_LARGE.because(
                        "the partition values of the statement's files take over 4 MiB; write fewer partitions at a time");
            }
            return partition;
        });
    }

    /** The files that have rows, by their paths in the child. */
    private Map<String, DataFile> describe(List<String> paths, int expectedFiles) {
        List<Partition> partitions = partitions(paths);
        FileStatistics statistics = new FileStatistics(destination, expectedFiles);
        // The files of one builder share their partitions' Avro schema.
        DataFiles.Builder file = DataFiles.builder(destination.spec()).withFormat(FileFormat.PARQUET);
        Map<String, DataFile> files = new LinkedHashMap<>();
        for (int index = 0; index < paths.size(); index++) {
            Path local = sandbox.resolve(paths.get(index));
            try {
                Metrics metrics = statistics.of(local);
                MisleadingStatistics.removeFrom(local, destination.schema());
                file.withPath(destination.location() + "/data/" + UUIDUtil.generateUuidV7() + ".parquet")
                        .withPartition(partitions.get(index))
                        .withFileSizeInBytes(Files.size(local))
                        .withMetrics(metrics);
            } catch (IOException problem) {
                throw diskFailure(problem);
            }
            files.put(paths.get(index), file.build());
        }
        return Maps.filterValues(files, described -> described.recordCount() > 0);
    }

    private static RequestException diskFailure(IOException problem) {
        return Failure.UNAVAILABLE.because("the worker cannot use its disk: " + problem, problem);
    }
}
