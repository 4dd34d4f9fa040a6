package io.tallyhouse.query.engine.scan;

import io.tallyhouse.client.ListedFile;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.data.pruning.PartitionFilter;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.RowNumbers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** A pinned table as a statement sees it: a view in the child, over the files that the statement may need. */
public final class Scan {
    private final int id;
    private final String view;
    private final PinnedTable table;
    private final Schema schema;
    private final boolean withPlaces;
    private volatile Iterable<ScanTask> tasks;
    private volatile Expression filter = Expressions.alwaysTrue();
    private volatile Expression dropped = Expressions.alwaysTrue();
    private volatile long rowsAfter;
    private volatile boolean hidesConstants;
    private volatile long sparableWeight;
    private volatile List<ScanTask> spared = List.of();

    Scan(int id, String view, PinnedTable table, boolean withPlaces, boolean withNumbers) {
        this.schema = withNumbers ? RowNumbers.appendedTo(table.schema()) : table.schema();
        this.id = id;
        this.view = view;
        this.table = table;
        this.withPlaces = withPlaces;
        this.tasks = () -> new TaskListing(table.files(filter, rowsAfter));
    }

    public PinnedTable table() {
        return table;
    }

    /** The table's columns, and then its {@link RowNumbers} if the view has those. */
    public Schema schema() {
        return schema;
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

    /** The filter of its files, if those have more than this weight, and the statement's query passes every row of each. */
    public Optional<Filter> wholePartitionsOver(long weight) {
        if (dropped.op() == Expression.Operation.TRUE || tasks instanceof List) {
            return Optional.empty();
        }
        Filter listed = Filter.of(table.schema(), filter);
        Filter unwanted = Filter.of(table.schema(), dropped);
        // The removal checks files against their partitions only in the columns that its filter names.
        Filter wanted = listed.fieldIds().containsAll(unwanted.fieldIds())
                ? listed
                : Filter.of(table.schema(), Expressions.and(filter, Expressions.not(dropped)));
        Map<Integer, Predicate<StructLike>> bySpec = new HashMap<>();
        long found = 0;
        for (ScanTask task : tasks) {
            ListedFile file = task.data().listed();
            Predicate<StructLike> isWhole = bySpec.computeIfAbsent(file.spec().specId(), _ -> {
                PartitionFilter all = wanted.partitions(file.spec());
                PartitionFilter none = unwanted.partitions(file.spec());
                return partition -> all.allMatch(partition) && !none.mayMatch(partition);
            });
            if (!isWhole.test(Partitions.values(file.spec(), file.entry().getPartition()))) {
                return Optional.empty();
            }
            found += task.data().weight();
        }
        return found > weight ? Optional.of(wanted) : Optional.empty();
    }

    /** Leaves out of its view the files of which the statement's query would pass every row, unless it has more files than this. */
    public void spareWholeFilesUpTo(long weight) {
        sparableWeight = weight;
    }

    /** They are not among its tasks. */
    public List<ScanTask> spared() {
        return spared;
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

    /** From now on, DuckDB is not told that a column which some files lack is a constant in those. */
    void hideConstants() {
        hidesConstants = true;
    }

    boolean hidesConstants() {
        return hidesConstants;
    }

    void narrowTo(Iterable<ScanTask> needed) {
        tasks = needed;
    }

    /** Call it before the files are listed. */
    void narrowTo(Expression needed) {
        filter = needed;
    }

    void narrowTo(Demands.Demand demand) {
        NumberFilter wanted = NumberFilter.of(demand.filter(), schema);
        filter = wanted.columns();
        rowsAfter = wanted.after();
        dropped = NumberFilter.of(demand.dropped(), schema).columns();
        if (sparableWeight > 0 && dropped.op() != Expression.Operation.TRUE) {
            spareWholeFiles();
        }
    }

    private void spareWholeFiles() {
        List<ScanTask> all = new ArrayList<>();
        long weight = 0;
        for (ScanTask task : tasks) {
            weight += task.data().weight();
            if (weight > sparableWeight) {
                return;
            }
            all.add(task);
        }
        Set<String> whole = new WholeFiles(table, dropped).among(table.measuredFiles(filter));
        Predicate<ScanTask> isWhole = task -> whole.contains(task.data().location());
        spared = all.stream().filter(isWhole).toList();
        tasks = all.stream().filter(isWhole.negate()).toList();
    }

    /** No other rows can affect the statement. */
    Expression filter() {
        return filter;
    }
}
