package io.tallyhouse.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.FooterAudit;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.StructLike;

/** Checks posted Parquet against its table, and gives the files to store: the same bytes, if the footer allows. */
final class PostedFiles implements AutoCloseable {
    private static final int TINY_FILE_BYTES = 16 << 10;
    private static final int CHECKING_THREADS = 8;

    /** Each may have a process that decodes for it. */
    static final int REWRITING_THREADS = 4;

    private static final long SHAPES_BYTES = 96 << 20;
    private static final int SHAPE_BYTES_PER_COLUMN = 450;

    private record Columns(TableId table, long definitionVersion, ByteString stored, int nodes) {
        static Columns of(TableId table, TableLayout layout, PostedFooter footer) {
            return new Columns(table, layout.definition().getVersion(), footer.schemaBytes(), footer.nodeCount());
        }

        /** A key that is kept must not hold on to its file. */
        Columns detached() {
            return new Columns(table, definitionVersion, ByteString.copyFrom(stored.asReadOnlyByteBuffer()), nodes);
        }

        int estimatedBytes() {
            return SHAPE_BYTES_PER_COLUMN * nodes + 2 * stored.size();
        }
    }

    /** @param isSettled its rows have been checked, or need not be */
    private record Described(DataFile file, boolean isSettled) {}

    private final Cache<Columns, KnownShape> shapes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(SHAPES_BYTES)
            .weigher((Columns columns, KnownShape _) -> columns.estimatedBytes())
            .build();
    private final Encoders checkers;
    private final Encoders rewriters;
    private final ReaderProcesses readers;
    private final Supplier<HomeGroups> homeGroups;
    private final Counter kept;
    private final Counter rewritten;

    PostedFiles(Supplier<HomeGroups> homeGroups, Scheduler scheduler, FileDecoders decoders, MeterRegistry metrics) {
        readers = decoders.readers();
        checkers = new Encoders(CHECKING_THREADS, scheduler);
        rewriters = new Encoders(REWRITING_THREADS, scheduler);
        this.homeGroups = homeGroups;
        kept = metrics.counter("tallyhouse.ingest.files.kept");
        rewritten = metrics.counter("tallyhouse.ingest.files.rewritten");
    }

    /**
     * For a network thread, since handing a file of a few rows to another thread costs about as much as checking it. Empty
     * unless the file is that small, has columns that this node has seen before, and can be kept.
     */
    Optional<NewObject> prepareIfTiny(TableId table, TableLayout layout, byte[] content, boolean trustFooter) {
        if (content.length > TINY_FILE_BYTES) {
            return Optional.empty();
        }
        PostedFooter footer = PostedFooter.of(content);
        Optional<NewObject> whole = Optional.ofNullable(shapes.getIfPresent(Columns.of(table, layout, footer)))
                .filter(known -> known.shape().isTiny(footer))
                // It will be attached to its commit, so its name need not suit the store.
                .flatMap(shape ->
                        describe(layout, shape, footer, NewObject.newLocation(table, HomeGroups.ALL), trustFooter))
                .filter(Described::isSettled)
                .map(described -> new NewObject(FileEntries.of(table, layout, described.file()), content));
        whole.ifPresent(_ -> kept.increment());
        return whole;
    }

    List<NewObject> prepare(TableId table, TableLayout layout, byte[] content, boolean trustFooter) {
        String location = NewObject.newLocation(table, homeGroups.get());
        Optional<NewObject> whole = withFooter(
                        table,
                        content,
                        footer -> describe(layout, shape(table, layout, footer), footer, location, trustFooter))
                .flatMap(described -> described.isSettled()
                        ? Optional.of(described.file())
                        : rewriters.run(table.tenant(), memory -> audit(table, layout, content, location, memory)))
                .map(file -> new NewObject(FileEntries.of(table, layout, file), content));
        List<NewObject> files = whole.map(List::of)
                .orElseGet(() -> rewriters.run(
                        table.tenant(), memory -> new Rewrite(table, layout, memory).copy(content, readers)));
        (whole.isPresent() ? kept : rewritten).increment();
        return files;
    }

    long rows(TableId table, byte[] content) {
        return withFooter(table, content, PostedFooter::rows);
    }

    @Override
    public void close() {
        checkers.close();
        rewriters.close();
    }

    /** Empty if the footer shows that the file must be rewritten. */
    private static Optional<Described> describe(
            TableLayout layout, KnownShape known, PostedFooter footer, String location, boolean trustFooter) {
        FileShape shape = known.shape();
        KnownShape.Notes notes = known.notesOf(footer);
        // The Java client writes narrow columns until it has seen a widening, and a rewrite's limits could refuse its
        // file.
        if (!notes.arePlain() || (shape.hasNarrowColumn() && !(trustFooter && footer.isByJava()))) {
            return Optional.empty();
        }
        boolean isTrusted = trustFooter
                && footer.hasChecksums()
                && !footer.mayHideNans()
                && !footer.mayRepeatKeys()
                && !notes.hasOldTimestamps();
        Optional<DataFile> flat = isTrusted || notes.hasOldTimestamps()
                ? Optional.empty()
                : shape.describeIfFlatAndTrue(footer, location);
        if (flat.isPresent()) {
            return Optional.of(new Described(flat.get(), true));
        }
        return shape.describe(footer, location)
                .map(file -> isTrusted
                        ? new Described(file, true)
                        : shape.rowsIfSmall(footer)
                                .flatMap(rows -> auditSmall(layout, shape, footer, rows, location))
                                .map(audited -> new Described(audited, true))
                                .orElse(new Described(file, false)));
    }

    /** Empty if anything is wrong. {@link #audit} then finds it again, so that every refusal comes from there. */
    private static Optional<DataFile> auditSmall(
            TableLayout layout, FileShape shape, PostedFooter footer, List<StructLike> rows, String location) {
        // The file's size bounds the memory for its indexes.
        FooterAudit audit = shape.audit(footer, _ -> {});
        try {
            rows.forEach(new ValueRules(layout.schema(), new WriterNotes(footer::notes))::check);
            rows.forEach(audit::add);
        } catch (RuntimeException refusal) {
            return Optional.empty();
        }
        return shape.describeIfTrue(footer, location, audit);
    }

    /** No request holds a decoded footer while it waits, so their memory is bounded by the threads that run. */
    private <T> T withFooter(TableId table, byte[] content, Function<PostedFooter, T> use) {
        if (content.length <= PostedFooter.SMALL_FILE_BYTES) {
            return use.apply(PostedFooter.of(content));
        }
        return checkers.run(table.tenant(), memory -> {
            memory.use(PostedFooter.heapBytes(content));
            return use.apply(PostedFooter.of(content));
        });
    }

    /** Empty if the footer is untrue of the rows. */
    private Optional<DataFile> audit(
            TableId table, TableLayout layout, byte[] content, String location, Encoders.Allowance memory) {
        PostedRows rows = new PostedRows(content, layout, memory);
        FileShape shape = shape(table, layout, rows.footer()).shape();
        FooterAudit audit = shape.audit(rows.footer(), memory::use);
        rows.forEach(readers, (row, _) -> audit.add(row));
        return shape.describeIfTrue(rows.footer(), location, audit);
    }

    private KnownShape shape(TableId table, TableLayout layout, PostedFooter footer) {
        return shapes.get(
                Columns.of(table, layout, footer).detached(), _ -> new KnownShape(new FileShape(footer, layout)));
    }
}
