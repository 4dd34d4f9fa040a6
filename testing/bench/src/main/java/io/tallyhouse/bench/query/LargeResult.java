package io.tallyhouse.bench.query;

import com.google.common.math.Quantiles;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.ResultPages;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** Times the reading of all of {@link ProductEvents} as Arrow, on both sides in turn. */
public record LargeResult(Queries tallyhouse, PlainDuck plain) {
    private static final String SQL = "FROM actions";
    private static final int WARM_UP_ROUNDS = 3;

    /** Hashing every row would take longer than the query, so only the first round does. */
    private static final int CHECKED_EVERY = 997;

    /** The times are medians. */
    public record Times(long rows, double firstRowsMs, double ms, double plainMs, boolean sameAnswer) {}

    private static final class Reading implements Consumer<VectorSchemaRoot> {
        final long startNanos = System.nanoTime();
        final int checkedEvery;
        double firstRowsMs;
        double ms;
        long rows;
        long hash;

        Reading(int checkedEvery) {
            this.checkedEvery = checkedEvery;
        }

        @Override
        public void accept(VectorSchemaRoot batch) {
            for (int row = 0; row < batch.getRowCount(); row++) {
                // By its time, since the two sides may give the rows in different orders.
                if (batch.getVector(0).getDataBuffer().getLong((long) row * Long.BYTES) % checkedEvery == 0) {
                    long ofRow = 0;
                    for (FieldVector column : batch.getFieldVectors()) {
                        ofRow = (31 * ofRow) ^ column.hashCode(row);
                    }
                    hash += ofRow;
                }
            }
            ms = (System.nanoTime() - startNanos) / 1e6;
            firstRowsMs = rows == 0 ? ms : firstRowsMs;
            rows += batch.getRowCount();
        }
    }

    public Times run(int timedRounds) {
        List<Reading> ours = new ArrayList<>();
        List<Reading> theirs = new ArrayList<>();
        boolean isSame = true;
        for (int round = 0; round < WARM_UP_ROUNDS + timedRounds; round++) {
            int checkedEvery = round == 0 ? 1 : CHECKED_EVERY;
            ours.add(new Reading(checkedEvery));
            ResultPages pages = tallyhouse.submit(SQL).pages();
            for (Optional<byte[]> page = pages.next(); page.isPresent(); page = pages.next()) {
                byte[] bytes = page.get();
                ArrowRows.forEachBatch(
                        memory -> new ArrowStreamReader(new ByteArrayInputStream(bytes), memory), ours.getLast());
            }
            theirs.add(new Reading(checkedEvery));
            plain.forEachBatch(SQL, theirs.getLast());
            isSame &= ours.getLast().rows == theirs.getLast().rows && ours.getLast().hash == theirs.getLast().hash;
        }
        return new Times(
                ours.getLast().rows,
                median(ours, each -> each.firstRowsMs),
                median(ours, each -> each.ms),
                median(theirs, each -> each.ms),
                isSame);
    }

    private static double median(List<Reading> rounds, ToDoubleFunction<Reading> time) {
        return Quantiles.median()
                .compute(rounds.stream().skip(WARM_UP_ROUNDS).mapToDouble(time).toArray());
    }
}
