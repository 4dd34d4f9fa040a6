package io.tallyhouse.cli.transfer;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;

/**
 * What an import reads.
 *
 * @param spec with its schema, what a new table gets
 * @param pieces those of one partition are neighbours
 */
record ImportSource(Supplier<PartitionSpec> spec, List<? extends Piece> pieces) {
    /** Smaller files are merged with their neighbours, up to about this size. */
    private static final long BATCH_BYTES = 4 << 20;

    private static final int BATCH_FILES = 200;

    /** One data file. */
    interface Piece {
        SourceFooter footer();

        /** Differs whenever the rows may. */
        String version();

        /** Refuses a table that would lose a column, or change a value's meaning. */
        void requireFit(Schema table);

        /** Whether the file alone, read by its columns' names, has just these rows. */
        boolean standsAlone();

        /** In the form that {@link io.tallyhouse.data.parquet.RowWriter} takes. */
        void forEachRow(Schema table, Consumer<StructLike> each);

        /** Tells whether the file has been imported before. */
        default String id() {
            return ImportLog.digest(footer().file().location() + "\n" + version());
        }

        /** Like the id, but the same wherever a machine finds the file. */
        String fingerprint();

        /** Makes a failure say which file it is about. */
        default void naming(Runnable work) {
            try {
                work.run();
            } catch (RuntimeException problem) {
                Failure failure = problem instanceof RequestException refused ? refused.failure() : Failure.INVALID;
                throw failure.because(
                        footer().file().location() + ": " + Objects.requireNonNullElse(problem.getMessage(), problem),
                        problem);
            }
        }
    }

    /** The units of work, and of progress. The same source always gives the same ones. */
    List<List<Piece>> batches() {
        List<List<Piece>> batches = new ArrayList<>();
        long room = 0;
        for (Piece piece : pieces) {
            long bytes = piece.footer().file().getLength();
            if (bytes > room || batches.getLast().size() == BATCH_FILES) {
                batches.add(new ArrayList<>());
                room = BATCH_BYTES;
            }
            batches.getLast().add(piece);
            room -= bytes;
        }
        return batches;
    }
}
