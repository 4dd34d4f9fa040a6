package io.tallyhouse.query.engine.write;

import io.tallyhouse.client.HadoopClasses;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.util.UUIDUtil;

/** Has the child write a query's rows to its own disk, then describes the files and uploads them. */
record Outputs(Sandbox sandbox, Destination destination) {
    private static final int MAX_FILES = 10_000;
    private static final int UPLOADS_AT_ONCE = 8;

    List<DataFile> write(String query, Storage storage) {
        Partitioning partitioning = new Partitioning(destination.spec());
        List<String> keys = partitioning.keys();
        if (keys.stream().anyMatch(key -> key.contains("murmur3"))) {
            sandbox.run(Murmur3.MACROS.toArray(String[]::new));
        }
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
        HadoopClasses.initialize();
        return ParallelSteps.map(paths, UPLOADS_AT_ONCE, path -> upload(path, partitioning, storage)).stream()
                .flatMap(Optional::stream)
                .toList();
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
            throw Failure.UNAVAILABLE.because("the worker cannot use its disk: " + problem, problem);
        }
    }

    private Optional<DataFile> upload(String path, Partitioning partitioning, Storage storage)
            throws IOException, InterruptedException {
        Path local = sandbox.resolve(path);
        Metrics metrics = FileStatistics.of(local, destination);
        if (metrics.recordCount() == 0) {
            return Optional.empty();
        }
        String location = destination.location() + "/data/" + UUIDUtil.generateUuidV7() + ".parquet";
        OutageRetries.run(() -> {
            storage.put(location, local);
            return location;
        });
        DataFiles.Builder file = DataFiles.builder(destination.spec())
                .withPath(location)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(Files.size(local))
                .withMetrics(metrics);
        if (!destination.spec().fields().isEmpty()) {
            String firstRow = "SELECT to_json(%s) FROM %s LIMIT 1".formatted(partitioning.sourceValues(), rowsOf(path));
            file.withPartition(partitioning.partition(Sql.json(sandbox.runAside(firstRow))));
        }
        return Optional.of(file.build());
    }
}
