package io.tallyhouse.query.engine.sandbox;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** DuckDB's own guards, and what its errors mean for the statement. */
final class Lockdown {
    private static final int MAX_MESSAGE_CHARS = 2_000;

    /** An error in a streamed scan comes wrapped in another. */
    private static final Pattern BROKEN = Pattern.compile("(?:[\\w ]+ Error: )?(?:INTERNAL|FATAL) Error: ");

    private Lockdown() {}

    static List<String> script(Limits limits) {
        List<String> guards = List.of(
                "SET autoinstall_known_extensions = false",
                "SET autoload_known_extensions = false",
                "SET threads = " + limits.threads(),
                "SET async_threads = " + limits.threads(),
                "SET memory_limit = '%d bytes'".formatted(limits.memoryBytes()),
                "SET temp_directory = '%s/spill'".formatted(Sandbox.SCRATCH),
                "SET max_temp_directory_size = '%d bytes'".formatted(limits.diskBytes()),
                "SET GLOBAL parquet_metadata_cache = true",
                // Left to itself, DuckDB reads through gaps of megabytes between columns once it finds reads slow.
                "SET GLOBAL parquet_prefetch_column_gap = 16384",
                // The kernel caches the files already.
                "SET GLOBAL enable_external_file_cache = false",
                // It would read a column as a geometry because of a note in the footer.
                "SET GLOBAL enable_geoparquet_conversion = false",
                "SET allowed_directories = ['%s/', '%s/']".formatted(Sandbox.INPUTS, Sandbox.SCRATCH),
                "SET enable_external_access = false",
                "SET allowed_configs = ['disabled_optimizers', 'enable_progress_bar', 'enable_progress_bar_print',"
                        + " 'nested_loop_join_threshold', 'partitioned_write_flush_threshold',"
                        + " 'partitioned_write_max_open_files', 'TimeZone']",
                "SET lock_configuration = true");
        return Stream.concat(Dialect.SCRIPT.stream(), guards.stream()).toList();
    }

    /** Any kind but {@code INVALID} leaves the process unfit for another statement. */
    static RequestException failure(String error) {
        // The excerpt would show our rewriting of the statement, and the advice is about settings that are locked.
        String message = Sql.withoutHidden(error.substring(0, Math.min(error.length(), MAX_MESSAGE_CHARS)))
                .replaceFirst("(?s)\n+(LINE \\d+:|Possible solutions:|Stack Trace:|This limit was set).*", "");
        if (message.contains("No space left on device") && message.startsWith("IO Error")) {
            return Failure.UNAVAILABLE.because("the worker's disk is full");
        }
        if (message.startsWith("Disk Error")) {
            return Failure.UNAVAILABLE.because("the worker cannot use its disk: " + message);
        }
        if (message.contains("File too large") && message.startsWith("IO Error")) {
            return Limits.diskExceeded();
        }
        if (message.contains("Out of Memory Error")) {
            return Failure.TOO_LARGE.because("the statement outgrew sql.memory-bytes or sql.disk-bytes: " + message);
        }
        boolean isBroken = BROKEN.matcher(message).lookingAt();
        return (isBroken ? Failure.UNSUPPORTED : Failure.INVALID).because(message);
    }
}
