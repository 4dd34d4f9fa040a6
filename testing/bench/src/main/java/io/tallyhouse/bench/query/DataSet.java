package io.tallyhouse.bench.query;

import io.tallyhouse.client.Tenant;
import java.util.List;
import org.apache.iceberg.catalog.Namespace;

/** Tables that both sides read from the same Parquet files, and queries over them. */
public interface DataSet {
    /** @param statements the query, after any views that it needs */
    record Question(String name, List<String> statements) {}

    void generate();

    /** Returns the size of the files. */
    long load(Tenant tenant, Namespace namespace);

    /** The statements that give plain DuckDB the tables. */
    List<String> localViews();

    List<Question> questions();
}
