package io.tallyhouse.postgres.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlStateException;
import io.tallyhouse.query.engine.statement.StagedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers consecutive plain INSERTs into one table, and runs them as one. Their replies wait unsent until it has succeeded, and are taken
 * back from the first that fails, so a client sees what it would if each ran in its turn.
 */
final class InsertBatch implements AutoCloseable {
    private static final int MAX_BYTES = 32 << 20;

    /** One statement with fewer values runs sooner as it is written. */
    private static final int FEW_VALUES = 100;

    /** One that takes more memory may be too long for a worker. */
    private static final int SHORT_BYTES = 256 << 10;

    private static final int MAX_FORMS_OF_A_COLUMN = 32;

    /** The failures that change nothing, and that a statement by itself may avoid or explain better. */
    private static final Set<Failure> OF_SOME_STATEMENT =
            Set.of(Failure.INVALID, Failure.TOO_LARGE, Failure.UNSUPPORTED, Failure.NO_SUCH_TABLE);

    /**
     * @param repliesBefore how many unsent bytes come before its own reply
     * @param preparedBefore how many of {@link #prepared} do
     */
    private record Held(
            Portal portal, PlainInsert insert, int repliesBefore, int preparedBefore, PortMemory.Reservation memory) {}

    private final PgSession session;
    private final BackendWriter out;
    private final List<Held> held = new ArrayList<>();

    /** The names of the statements that were prepared meanwhile. */
    private final List<String> prepared = new ArrayList<>();

    private long heldBytes;

    InsertBatch(PgSession session, BackendWriter out) {
        this.session = session;
        this.out = out;
    }

    /** Takes the portal's statement if it can, which then counts as run. Otherwise it lands those that it holds. */
    void holdOrLand(Portal portal) {
        Optional<PlainInsert> plain = portal.product.isEmpty()
                        && portal.statement().verb().equals("INSERT")
                        && session.workers().canStage()
                ? PlainInsert.of(portal.statement().sql(), portal.parameters)
                : Optional.empty();
        if (plain.filter(this::continues).isEmpty()) {
            land();
        }
        if (plain.isEmpty()) {
            return;
        }
        session.transaction().requireUsable();
        long bytes = portal.sizeBytes() + plain.get().sizeBytes();
        Optional<PortMemory.Reservation> memory = tryReserve(bytes);
        if (memory.isEmpty()) {
            land();
            return;
        }
        held.add(new Held(portal, plain.get(), out.unsentBytes(), prepared.size(), memory.get()));
        heldBytes += bytes;
        portal.product =
                Optional.of(new Portal.Done(portal.statement().tag(plain.get().rows())));
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    void notePrepared(String name) {
        if (!held.isEmpty()) {
            prepared.add(name);
        }
    }

    void land() {
        try {
            if (!held.isEmpty()) {
                land(held);
            }
        } finally {
            forget();
        }
    }

    /** What has not landed is dropped, and so are its replies. */
    @Override
    public void close() {
        if (!held.isEmpty()) {
            out.takeBackFrom(held.getFirst().repliesBefore());
        }
        forget();
    }

    private void forget() {
        held.forEach(each -> each.memory().close());
        held.clear();
        prepared.clear();
        heldBytes = 0;
    }

    private Optional<PortMemory.Reservation> tryReserve(long bytes) {
        try {
            return Optional.of(session.reserve().apply(bytes));
        } catch (SqlStateException noMemory) {
            return Optional.empty();
        }
    }

    private boolean continues(PlainInsert next) {
        return held.isEmpty()
                || (heldBytes < MAX_BYTES
                        && held.getFirst().insert().target().equals(next.target())
                        && held.getFirst().insert().width() == next.width());
    }

    /** Halving finds the statement that is at fault, and lands those before it. */
    private void land(List<Held> some) {
        Held first = some.getFirst();
        try {
            if ((some.size() > 1 || isLarge(first.insert())) && tryTogether(some)) {
                return;
            }
            if (some.size() == 1) {
                session.workers().write(first.portal().statement(), first.portal().parameters);
                return;
            }
        } catch (RuntimeException failed) {
            out.takeBackFrom(first.repliesBefore());
            prepared.subList(first.preparedBefore(), prepared.size()).forEach(session.statements()::close);
            held.subList(held.indexOf(first), held.size()).forEach(each -> each.portal().product = Optional.empty());
            throw failed;
        }
        land(some.subList(0, some.size() / 2));
        land(some.subList(some.size() / 2, some.size()));
    }

    private static boolean isLarge(PlainInsert insert) {
        return insert.cells().size() >= FEW_VALUES || insert.sizeBytes() > SHORT_BYTES;
    }

    /** False if nothing has changed, and fewer statements may fare better. */
    private boolean tryTogether(List<Held> some) {
        PlainInsert first = some.getFirst().insert();
        List<List<String>> forms = forms(some, first.width());
        if (forms.stream().anyMatch(ofColumn -> ofColumn.size() > MAX_FORMS_OF_A_COLUMN)) {
            return false;
        }
        long bytes = some.stream().mapToLong(each -> each.insert().sizeBytes()).sum();
        Optional<PortMemory.Reservation> memory = tryReserve(
                StagedRows.memoryBytes(forms.stream().mapToInt(List::size).sum(), bytes));
        if (memory.isEmpty()) {
            return false;
        }
        try (var _ = memory.get()) {
            StagedRows rows = session.workers().stage(first.target(), forms);
            some.forEach(each -> addRows(each.insert(), forms, rows));
            session.workers().insert(rows, some.size());
            return true;
        } catch (RequestException refused) {
            if (!OF_SOME_STATEMENT.contains(refused.failure())) {
                throw refused;
            }
            return false;
        }
    }

    private static List<List<String>> forms(List<Held> some, int width) {
        List<Set<String>> found =
                Stream.<Set<String>>generate(LinkedHashSet::new).limit(width).toList();
        for (Held each : some) {
            List<PlainInsert.Cell> cells = each.insert().cells();
            for (int index = 0; index < cells.size(); index++) {
                if (cells.get(index).text() != null) {
                    found.get(index % width).add(cells.get(index).form());
                }
            }
        }
        return found.stream()
                .map(ofColumn -> ofColumn.isEmpty() ? List.of(PlainInsert.Cell.BARE) : List.copyOf(ofColumn))
                .toList();
    }

    private static void addRows(PlainInsert insert, List<List<String>> forms, StagedRows rows) {
        for (List<PlainInsert.Cell> row : Lists.partition(insert.cells(), insert.width())) {
            List<@Nullable ByteBuffer> texts = new ArrayList<>();
            for (int column = 0; column < row.size(); column++) {
                PlainInsert.Cell cell = row.get(column);
                String text = cell.text();
                for (String form : forms.get(column)) {
                    texts.add(text != null && form.equals(cell.form()) ? ByteBuffer.wrap(text.getBytes(UTF_8)) : null);
                }
            }
            rows.add(texts);
        }
    }
}
