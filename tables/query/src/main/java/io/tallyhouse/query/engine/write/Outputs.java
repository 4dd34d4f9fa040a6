package io.tallyhouse.query.engine.write;

import com.google.common.collect.Maps;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Partitions;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.util.UUIDUtil;

/** Has the child write a query's rows to its own disk, then describes the files and uploads them. */
record Outputs(Sandbox sandbox, Destination destination) {
    private static final int MAX_FILES = 10_000;
    private static final int MAX_PARTITION_BYTES = 4 << 20;
    private static final int FILES_AT_ONCE = 8;

    List<DataFile> write(String query, Storage storage) {
        Partitioning partitioning = new Partitioning(destination.spec());
        List<String> keys = partitioning.keys();
        if (keys.stream().anyMatch(key -> key.contains("murmur3"))) {
            sandbox.run(Murmur3.MACROS.toArray(String[]::new));
        }
        sandbox.clearOutputs();
        List<String> paths = new ArrayList<>();
        for (String path : copy(query, keys, Sandbox.OUTPUTS)) {
            // DuckDB cannot both partition rows and limit the files' size.
            if (keys.isEmpty() || sandbox.resolve(path).toFile().length() <= 4 * CopyStatement.TARGET_FILE_BYTES) {
                paths.add(path);
            } else {
                paths.addAll(copy("FROM " + rowsOf(path), List.of(), path + ".parts"));
                var _ = sandbox.resolve(path).toFile().delete();
            }
        }
        Map<String, DataFile> files = describe(paths, partitions(paths, partitioning));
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

    private List<String> copy(String query, List<String> keys, String directory) {
        CopyStatement.run(sandbox, query, destination.schema(), keys, directory);
        Path root = sandbox.resolve(directory);
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(root)) {
            List<String> paths = all.filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
                    .limit(MAX_FILES + 1)
                    .map(path -> directory + "/" + root.relativize(path))
                    .sorted()
                    .toList();
            if (paths.size() > MAX_FILES) {
                throw Failure.TOO_LARGE.because(
                        "a statement can write at most 10,000 files; write fewer partitions at a time");
            }
            return paths;
        } catch (IOException problem) {
            throw diskFailure(problem);
        }
    }

    private List<Partition> partitions(List<String> paths, Partitioning partitioning) {
        if (destination.spec().fields().isEmpty()) {
            return Collections.nCopies(paths.size(), new Partition(List.of()));
        }
        AtomicInteger bytes = new AtomicInteger();
        return ParallelSteps.map(paths, FILES_AT_ONCE, path -> {
            String firstRow = "SELECT to_json(%s) FROM %s LIMIT 1".formatted(partitioning.sourceValues(), rowsOf(path));
            Partition partition = partitioning.partition(Sql.json(sandbox.runAside(firstRow)), path);
            if (bytes.addAndGet(Partitions.requireShort(destination.spec(), partition)) > MAX_PARTITION_BYTES) {
                throw Failure.TOO_LARGE.because(
                        "the partition values of the statement's files take over 4 MiB; write fewer partitions at a time");
            }
            return partition;
        });
    }

    /** The files that have rows, by their paths in the child. */
    private Map<String, DataFile> describe(List<String> paths, List<Partition> partitions) {
        FileStatistics statistics = new FileStatistics(destination, paths.size());
        // The files of one builder share their partitions' Avro schema.
        DataFiles.Builder file = DataFiles.builder(destination.spec()).withFormat(FileFormat.PARQUET);
        Map<String, DataFile> files = new LinkedHashMap<>();
        for (int index = 0; index < paths.size(); index++) {
            Path local = sandbox.resolve(paths.get(index));
            try {
                file.withPath(destination.location() + "/data/" + UUIDUtil.generateUuidV7() + ".parquet")
                        .withPartition(partitions.get(index))
                        .withFileSizeInBytes(Files.size(local))
                        .withMetrics(statistics.of(local));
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
