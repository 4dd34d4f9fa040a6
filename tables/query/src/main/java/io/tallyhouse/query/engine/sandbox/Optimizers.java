package io.tallyhouse.query.engine.sandbox;

import com.google.common.collect.Iterables;
import java.util.List;

/** Which passes of DuckDB's optimizer run. */
public final class Optimizers {
    /**
     * Each gives wrong answers in the pinned version; turn it on again once DuckDB has cured it. Only two gained what we
     * could measure: top_n_window_elimination finds each user's latest row three times as fast, and
     * statistics_propagation answers a bare max from the footers. See journal/design/duckdb-2.md.
     */
    private static final List<String> FAULTY = List.of(
            "aggregate_function_rewriter",
            "common_subexpressions",
            "compressed_materialization",
            "deliminator",
            "filter_pullup",
            "outer_join_simplification",
            "partial_aggregate_pushdown",
            "partitioned_execution",
            "statistics_propagation",
            "top_n_window_elimination",
            "window_self_join");

    private Optimizers() {}

    /** The statement that leaves every pass on but the faulty ones and these. */
    public static String without(String... more) {
        return "SET disabled_optimizers = '%s'".formatted(String.join(",", Iterables.concat(FAULTY, List.of(more))));
    }
}
