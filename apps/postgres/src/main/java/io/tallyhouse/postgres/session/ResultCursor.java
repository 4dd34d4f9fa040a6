package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.service.AccessCheck;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.jspecify.annotations.Nullable;

/** Reads a query's result as it is made, and holds one page of it at a time. */
final class ResultCursor implements RowCursor {
    private static final int COLUMN_BYTES = 512;

    private record OpenPage(PortMemory.Reservation reservation, ArrowStreamReader reader) {}

    private final Tenant tenant;
    private final Supplier<Optional<byte[]>> pages;
    private final Runnable onClose;
    private final PortMemory memory;
    private final AccessCheck access;
    private Optional<PortMemory.Reservation> forColumns = Optional.empty();
    private List<PgColumn> columns = List.of();
    private List<FieldVector> batch = List.of();
    private Optional<OpenPage> page = Optional.empty();

    private int batchRows;
    private int row;
    private boolean isClosed;

    /** The first page is fetched now, for its columns. */
    ResultCursor(Tenant tenant, Supplier<Optional<byte[]>> pages, Runnable onClose, PortMemory memory) {
        this.tenant = tenant;
        this.pages = pages;
        this.onClose = onClose;
        this.memory = memory;
        this.access = new AccessCheck(tenant);
        try {
            openNextPage();
            forColumns = Optional.of(memory.reserve(
                    tenant,
                    columns.stream()
                            .mapToLong(
                                    column -> COLUMN_BYTES + 2L * column.name().length())
                            .sum()));
        } catch (IOException | RuntimeException problem) {
            throw failedWith(problem);
        }
        if (columns.size() > Short.MAX_VALUE) {
            close();
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a result can have at most 32,767 columns");
        }
    }

    @Override
    public List<PgColumn> columns() {
        return columns;
    }

    @Override
    public boolean advance() {
        if (isClosed) {
            throw SqlState.INVALID_CURSOR_NAME.because(
                    "the cursor has been closed, or has failed; run its query again");
        }
        try {
            access.require();
            for (row++; row >= batchRows; row = 0) {
                batchRows = 0;
                if (page.isPresent() && page.get().reader().loadNextBatch()) {
                    batchRows = page.get().reader().getVectorSchemaRoot().getRowCount();
                } else if (!openNextPage()) {
                    return false;
                }
            }
            return true;
        } catch (IOException | RuntimeException problem) {
            throw failedWith(problem);
        }
    }

    private RuntimeException failedWith(Exception problem) {
        fail();
        return problem instanceof IOException damaged ? new UncheckedIOException(damaged) : (RuntimeException) problem;
    }

    @Override
    public @Nullable Object value(int column) {
        return columns.get(column).valueIn(batch.get(column), row);
    }

    @Override
    public void close() {
        isClosed = true;
        closePage();
        columns = List.of();
        forColumns.ifPresent(PortMemory.Reservation::close);
        onClose.run();
    }

    private void closePage() {
        batch = List.of();
        if (page.isPresent()) {
            try (var _ = page.get().reservation();
                    var _ = page.get().reader()) {
                page = Optional.empty();
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        }
    }

    private boolean openNextPage() throws IOException {
        closePage();
        byte[] bytes = pages.get().orElse(null);
        if (bytes == null) {
            return false;
        }
        // Its bytes, and a batch of them as vectors.
        OpenPage opened = new OpenPage(
                memory.reserve(tenant, 2L * bytes.length),
                new ArrowStreamReader(new ByteArrayInputStream(bytes), memory.arrow()));
        page = Optional.of(opened);

        batch = opened.reader().getVectorSchemaRoot().getFieldVectors();
        columns = batch.stream().map(vector -> PgColumn.of(vector.getField())).toList();
        return true;
    }
}
