package io.tallyhouse.bench.iceberg;

import java.util.List;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;

/** The only writer of one table. */
interface TableAppender {
    /** Does the untimed work, and returns the commit, which throws unless it is acknowledged. */
    Runnable prepare();

    /** How the table, as another client has just loaded it, differs from what was acknowledged. */
    List<String> problems(Table loaded);

    static TableMetadata metadata(Table table) {
        return ((HasTableOperations) table).operations().current();
    }
}
