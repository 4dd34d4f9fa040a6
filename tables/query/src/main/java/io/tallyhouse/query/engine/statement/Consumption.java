package io.tallyhouse.query.engine.statement;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.transaction.RowOrigins;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * What {@code consumed('source')} means in one statement: the snapshot of that source up to which the statement's target has
 * taken its rows. The statement's commit moves that offset to the snapshot that it read. See journal/design/new-rows.md.
 */
final class Consumption {
    private final Sources sources;
    private final Set<PinnedTable> consumed = new HashSet<>();
    private @Nullable PinnedTable target;

    Consumption(Sources sources) {
        this.sources = sources;
    }

    void into(PinnedTable table) {
        target = table;
    }

    /** The target, if the statement must commit there even when it changes no row. */
    Optional<PinnedTable> moved() {
        return Optional.ofNullable(target).filter(_ -> !consumed.isEmpty());
    }

    long offset(List<TableIdentifier> spellings, OptionalLong start) {
        RowOrigins origins = sources.transaction().origins();
        boolean startsAnew = origins.replacesTarget();
        if (target == null && !startsAnew) {
            throw Failure.INVALID.because(
                    "consumed() belongs in a statement that writes rows, since it is the offset of that statement's target");
        }
        PinnedTable source = sources.find(spellings, "", Map::of)
                .map(Sources.Found::table)
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because(
                        "consumed() takes the name of a table, and there is no table " + spellings.getLast()));
        source.requireRowNumbers();
        long offset = startsAnew ? start.orElse(0) : stored(requireNonNull(target), source, start);
        if (consumed.add(source) && offset > 0) {
            source.requireNumbersAfter(offset);
        }
        if (offset > source.snapshotId()) {
            throw Failure.CONFLICT.because(
                    "%s has been consumed up to snapshot %d, but this statement reads snapshot %d"
                            .formatted(source.name(), offset, source.snapshotId()));
        }
        origins.consume(source);
        return offset;
    }

    /** Otherwise the offset would pass over rows that nobody has seen. */
    void requireRead(Scans scans) {
        for (PinnedTable source : consumed) {
            if (scans.rowsRead(source).isEmpty()) {
                throw Failure.INVALID.because(
                        "the statement has consumed('%s'), so it must read that table with no AT clause"
                                .formatted(source.name()));
            }
        }
    }

    /** Rows without an offset may have come from an earlier table of the source's name, or with a copy of the target. */
    private static long stored(PinnedTable target, PinnedTable source, OptionalLong start) {
        Long offset = Offsets.parse(target.offsets()).get(source.uuid().toString());
        if (offset == null && start.isEmpty() && target.hasRecords()) {
            throw Failure.INVALID.because(
                    "%s has rows, but no offset in this %s; build it anew, or say where to start, as in consumed('%s', 0)"
                            .formatted(target.name(), source.name(), source.name()));
        }
        return offset == null ? start.orElse(0) : offset;
    }
}
