package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Totals;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Who sent a request to the catalog, and so which workarounds it needs. It decides how metadata is shown and how storage is
 * configured, and {@link CommitChecks} judges a commit by it. A manifest is shared by many readers, so its entries go by its
 * name instead: see {@link ShownEntries} and {@link ListReader}.
 *
 * @param choseGuards the request asked for just these
 */
public record EngineProfile(SparkGuards guards, boolean choseGuards, Optional<PyIceberg> pyIceberg, String userAgent) {
    /** A client with no known fault. */
    public static final EngineProfile PLAIN = new EngineProfile(SparkGuards.NONE, false, Optional.empty(), "");

    /** A first list of this many is rendered well within any client's patience, even by a busy node. */
    private static final long FEW_FILES = 10_000;

    private static final long LEAST_PATIENCE_SECONDS = 120;
    private static final long FILES_A_SECOND_AT_WORST = 5000;

    public static EngineProfile of(Function<String, Optional<String>> headers, boolean mayWrite) {
        return new EngineProfile(
                SparkGuards.of(headers, mayWrite),
                headers.apply(SparkGuards.HEADER).isPresent(),
                PyIceberg.namedIn(headers),
                headers.apply("User-Agent").orElse(""));
    }

    public EngineProfile with(SparkGuards others) {
        return new EngineProfile(others, choseGuards, pyIceberg, userAgent);
    }

    /** What its load shows. */
    public TableListing show(TableListing listing) {
        TableListing guarded = listing.with(needsUncachedDeletes(listing) ? SparkGuards.ALL : guards);
        // DuckDB has looked a time up among all snapshots, not in snapshot-log, and would read across a gap.
        return userAgent.startsWith("duckdb/") ? guarded.withoutRestorePoints() : guarded;
    }

    /** Changes the properties of the table's {@code FileIO}. */
    public void configureStorage(Map<String, String> config, TableListing listing) {
        // ClickHouse takes an endpoint with no final slash for a prefix, and then asks for the table's path twice over.
        if (userAgent.startsWith("ClickHouse/")) {
            config.computeIfPresent("s3.endpoint", (_, url) -> url.endsWith("/") ? url : url + "/");
        }
        // A list is rendered when it is first read, and pyarrow gives up after 3 s of silence, Java's SDK after 30.
        Totals totals = listing.totals();
        long files = totals.getDataFiles() + totals.getDeleteFiles();
        if (files > FEW_FILES) {
            long seconds = LEAST_PATIENCE_SECONDS + files / FILES_A_SECOND_AT_WORST;
            config.put("s3.request-timeout", Long.toString(seconds));
            config.put("http-client.apache.socket-timeout-ms", Long.toString(1000 * seconds));
        }
    }

    /** Where a key may have been widened, even a reader needs the {@link UncachedDeletes} of guarded manifests. */
    private boolean needsUncachedDeletes(TableListing listing) {
        return guards == SparkGuards.SELECTS
                && !choseGuards
                && Definitions.edition(listing.definition()) > 0
                && Stream.concat(listing.line().stream(), listing.tagged().stream())
                        .anyMatch(ListedSnapshot::hasEqualityDeletes);
    }
}
