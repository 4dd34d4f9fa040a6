package io.tallyhouse.engines;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/**
 * Runs Spark SQL, configured by system properties, and four more statements:
 *
 * <ul>
 *   <li>{@code stall SQL} plans the statement and returns while its tasks wait for a free core, as on a busy cluster;
 *   <li>{@code resume} frees the cores and returns that statement's result;
 *   <li>{@code stream DIRECTORY CHECKPOINT TABLE} appends each new JSON file as one batch of a streaming query;
 *   <li>{@code follow TABLE MILLISECONDS} returns what a stream that skips overwrites reads from that time on.
 * </ul>
 */
public final class SparkShell implements Shell.Statements {
    // Static, because tasks are serialized even in local mode.
    private static final Semaphore OCCUPIED = new Semaphore(0);
    private static final Semaphore RELEASED = new Semaphore(0);

    private final SparkSession spark = SparkSession.builder().getOrCreate();
    private final JavaSparkContext context = new JavaSparkContext(spark.sparkContext());
    private CompletableFuture<List<String>> stalled;

    public static void main(String[] arguments) {
        Shell.serve(SparkShell::new);
    }

    @Override
    public List<String> run(String statement) throws Exception {
        String[] words = statement.split(" ");
        switch (words[0]) {
            case "stall" -> stall(statement.substring("stall ".length()));
            case "stream" -> stream(words[1], words[2], words[3]);
            case "follow" -> {
                return follow(words[1], words[2]);
            }
            case "resume" -> {
                RELEASED.release(context.defaultParallelism());
                return stalled.join();
            }
            default -> {
                return sql(statement);
            }
        }
        return List.of();
    }

    private List<String> sql(String statement) {
        return spark.sql(statement).collectAsList().stream()
                .map(row -> row.mkString("|"))
                .toList();
    }

    private void stall(String statement) throws InterruptedException {
        int cores = context.defaultParallelism();
        int blocker = context.parallelize(List.of(), cores)
                .foreachPartitionAsync(_ -> {
                    OCCUPIED.release();
                    RELEASED.acquire();
                })
                .jobIds()
                .getFirst();
        OCCUPIED.acquire(cores);
        stalled = CompletableFuture.supplyAsync(() -> sql(statement));
        while (context.statusTracker().getJobInfo(blocker + 1) == null) {
            if (stalled.isDone()) {
                RELEASED.release(cores);
                throw new IllegalStateException("it ended without a task: " + stalled.join());
            }
            Thread.sleep(10);
        }
    }

    private List<String> follow(String table, String fromMs) throws Exception {
        spark.readStream()
                .option("stream-from-timestamp", fromMs)
                .option("streaming-skip-overwrite-snapshots", true)
                .table(table)
                .writeStream()
                .format("memory")
                .queryName("followed")
                .trigger(Trigger.AvailableNow())
                .start()
                .awaitTermination();
        return sql("SELECT * FROM followed");
    }

    private void stream(String directory, String checkpoint, String table) throws Exception {
        spark.readStream()
                .schema("id BIGINT, name STRING")
                .option("maxFilesPerTrigger", 1)
                .json(directory)
                .writeStream()
                .format("iceberg")
                .trigger(Trigger.AvailableNow())
                .option("checkpointLocation", checkpoint)
                .option("check-nullability", false)
                .toTable(table)
                .awaitTermination();
    }
}
