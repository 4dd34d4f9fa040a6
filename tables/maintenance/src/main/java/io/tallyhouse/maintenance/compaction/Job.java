package io.tallyhouse.maintenance.compaction;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.RowOrder;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.merge.MergedFile;
import io.tallyhouse.maintenance.PinnedHead;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One pinned snapshot of a table, and the means to read and write its files. */
final class Job {
    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    /**
     * What outlives a job.
     *
     * @param keyBytes the heap that one job may fill with the keys of equality deletes
     */
    record Context(
            Catalog catalog,
            ObjectStore store,
            ReaderProcesses readers,
            InstantSource clock,
            Supplier<UUID> uuids,
            Rejects rejects,
            MeterRegistry metrics,
            long keyBytes) {
        Context with(Rejects others) {
            return new Context(catalog, store, readers, clock, uuids, others, metrics, keyBytes);
        }
    }

    private final Context context;
    private final TableId table;
    private final TableLayout layout;
    private final PinnedHead pin;
    private final RowCopies copies;
    private final RowFiles files;
    private final Set<Long> unreadableWriteIds = new HashSet<>();
    private final Map<String, KnownUpload> uploads = new HashMap<>();
    private final Supplier<Optional<RowOrder>> order = Suppliers.memoize(this::readOrder);
    private boolean mayWrite;
    private boolean writing;

    private Job(Context context, TableId table, TableLayout layout, PinnedHead pin, boolean mayWrite) {
        this.context = context;
        this.table = table;
        this.layout = layout;
        this.pin = pin;
        this.mayWrite = mayWrite;
        this.copies = new RowCopies(layout, context.catalog());
        this.files = new RowFiles(context.store(), table, copies.layout(), context.readers(), this::keepAlive);
    }

    /**
     * Empty if the definition has changed, since a job must have the layout of the moment of its pin. An older one would
     * miss a new column or spec, and a newer one might lack a column that an equality delete matches on.
     *
     * @param definitionVersion the table's when the pin was taken
     * @param mayWrite writes are already allowed for the pin's lease
     */
    static Optional<Job> of(Context context, TableId table, PinnedHead pin, long definitionVersion, boolean mayWrite) {
        return Optional.of(context.catalog().tables().layout(table, definitionVersion))
                .filter(layout -> layout.definition().getVersion() == definitionVersion)
                .map(layout -> new Job(context, table, layout, pin, mayWrite));
    }

    /** Runs a job on the table's present head, unless the definition changes just as it begins. */
    static <T> Optional<T> atHead(Context context, TableId table, Function<Job, T> work) {
        LongSupplier version =
                () -> context.catalog().tables().head(TableRef.byId(table)).getDefinitionVersion();
        long before = version.getAsLong();
        try (PinnedHead pin = new PinnedHead(context.catalog().pins(), context.clock(), table)) {
            return version.getAsLong() == before
                    ? of(context, table, pin, before, false).map(work)
                    : Optional.empty();
        }
    }

    Context context() {
        return context;
    }

    Catalog catalog() {
        return context.catalog();
    }

    TableId table() {
        return table;
    }

    TableLayout layout() {
        return layout;
    }

    RowCopies copies() {
        return copies;
    }

    /** The table's sort order, if it has one that we can sort by. */
    Optional<RowOrder> order() {
        return order.get();
    }

    private Optional<RowOrder> readOrder() {
        int id = layout.definition().getDefaultSortOrderId();
        return id == SortOrder.unsorted().orderId()
                ? Optional.empty()
                : catalog().tables().parts(table, DefinitionPart.Kind.SORT_ORDER, List.of(id)).stream()
                        .findFirst()
                        .flatMap(part -> RowOrder.of(SortOrderParser.fromJson(layout.schema(), part.getJson())));
    }

    Snapshot snapshot() {
        return pin.snapshot();
    }

    long snapshotId() {
        return pin.snapshot().getId();
    }

    /** Whether a running write may yet rewrite the file. The catalog would refuse to replace it. */
    boolean isReserved(FileEntry file) {
        return file.getAddedSnapshot() <= pin.reservedThrough();
    }

    void keepAlive() {
        if (Thread.currentThread().isInterrupted()) {
            throw Failure.UNAVAILABLE.because("the worker is stopping");
        }
        if (pin.renewIfDue()) {
            mayWrite = false;
            if (writing) {
                allowWrites();
            }
        }
    }

    void beginWriting() {
        if (!mayWrite) {
            allowWrites();
        }
        writing = true;
    }

    void wrote(String path, StoredObject object) {
        uploads.put(
                path,
                KnownUpload.newBuilder()
                        .setPath(path)
                        .setWriteId(object.writeId())
                        .setWrittenAtMs(object.writtenAtMs())
                        .build());
    }

    /** Those of the files that this job wrote, which their commit need not look for in the store. */
    List<KnownUpload> uploadsAmong(List<FileEntry> entries) {
        return entries.stream()
                .map(file -> uploads.get(file.getPath()))
                .filter(Objects::nonNull)
                .toList();
    }

    boolean hasWritten() {
        return writing;
    }

    Iterable<RowFile> open(List<FileEntry> entries) {
        return files.open(entries);
    }

    Iterable<RowFile> openForCopying(List<FileEntry> entries) {
        return files.openForCopying(entries);
    }

    Optional<MergedFile> mergeByColumns(List<FileEntry> entries) {
        return files.mergeByColumns(entries);
    }

    /** Runs a step that reads one file. Returns false, and remembers it, if the file is to blame for a failure. */
    boolean tryReading(Runnable step) {
        try {
            step.run();
            return true;
        } catch (UnreadableFileException problem) {
            FileEntry file = problem.file();
            if (unreadableWriteIds.isEmpty()) {
                LOG.warn("Table {} keeps {} as it is: {}", table, file.getPath(), problem.getMessage());
            }
            unreadableWriteIds.add(file.getWriteId());
            context.rejects().add(table, layout.definition(), file);
            return false;
        }
    }

    boolean isUnreadable(FileEntry file) {
        if (context.rejects().contains(table, layout.definition(), file)) {
            // The answer must not change back within a job, whatever the cache evicts.
            unreadableWriteIds.add(file.getWriteId());
        }
        return unreadableWriteIds.contains(file.getWriteId());
    }

    /** The data files that are readable, and so are all the deletes that apply to them, as far as is known. */
    List<FileEntry> rewritable(List<FileEntry> data, List<FileEntry> deletes) {
        List<FileEntry> unreadable = deletes.stream().filter(this::isUnreadable).toList();
        return data.stream()
                .filter(file -> !isUnreadable(file) && !isReserved(file))
                .filter(file -> unreadable.stream().noneMatch(delete -> DeleteScope.applies(delete, file)))
                .toList();
    }

    private void allowWrites() {
        catalog().commits().allowWrites(TableRef.byId(table), pin.lease());
        mayWrite = true;
    }
}
