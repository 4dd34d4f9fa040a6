package io.tallyhouse.query.engine.scan;

import java.util.OptionalLong;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** A pinned table as a statement sees it: a view in the child, over the files that the statement may need. */
public final class Scan {
    private final int id;
    private final String view;
    private final PinnedTable table;
    private final boolean withPlaces;
    private volatile Iterable<ScanTask> tasks;
    private volatile Expression filter = Expressions.alwaysTrue();

    Scan(int id, String view, PinnedTable table, boolean withPlaces) {
        this.id = id;
        this.view = view;
        this.table = table;
        this.withPlaces = withPlaces;
        this.tasks = () -> new TaskListing(table.files(filter));
    }

    public PinnedTable table() {
        return table;
    }

    /** Each iteration may list them anew. */
    public Iterable<ScanTask> tasks() {
        return tasks;
    }

    /** What its writers stated, unless delete files remove some. */
    public OptionalLong statedRows() {
        long rows = 0;
        for (ScanTask task : tasks) {
            if (!task.deletes().isEmpty()) {
                return OptionalLong.empty();
            }
            rows += task.data().listed().file().recordCount();
        }
        return OptionalLong.of(rows);
    }

    int id() {
        return id;
    }

    String view() {
        return view;
    }

    boolean withPlaces() {
        return withPlaces;
    }

    void narrowTo(Iterable<ScanTask> needed) {
        tasks = needed;
    }

    /** Call it before the files are listed. */
    void narrowTo(Expression needed) {
        filter = needed;
    }

    /** No other rows can affect the statement. */
    Expression filter() {
        return filter;
    }
}
