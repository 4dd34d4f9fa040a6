package io.tallyhouse.query.engine.statement;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.NewRowsProof;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.transaction.RowOrigins;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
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
    private Supplier<Set<String>> proof = Set::of;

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
        if (!source.hidesRowNumbers()) {
            throw Failure.INVALID.because(
                    "%s has a column %s of its own, which hides its rows' numbers; rename that column"
                            .formatted(source.name(), RowNumbers.NAME));
        }
        long offset = startsAnew ? start.orElse(0) : stored(requireNonNull(target), source, start);
        if (consumed.add(source) && offset > 0) {
            source.requireNumbersAfter(offset);
        }
        if (offset > source.snapshotId()) {
            throw Failure.CONFLICT.because(
                    "%s has been consumed up to snapshot %d, but this statement reads snapshot %d"
                            .formatted(source.name(), offset, source.snapshotId()));
        }
        return offset;
    }

    /** The last query that has a call is the statement's whole query. Its parts may have been bound before it. */
    void provedBy(Supplier<Set<String>> sourcesTaken) {
        proof = sourcesTaken;
    }

    /** What a name means, if that is a table with numbers. */
    Optional<NewRowsProof.Source> numbered(Name name, Supplier<List<TableIdentifier>> spellings) {
        Optional<PinnedTable> table = Sql.isHidden(name.last())
                ? Optional.ofNullable(target).filter(_ -> Binder.TARGET.contains(name.last()))
                : sources.find(spellings.get(), "", Map::of).map(Sources.Found::table);
        return table.filter(PinnedTable::hidesRowNumbers)
                .map(found -> new NewRowsProof.Source(found.uuid().toString(), found.schema()));
    }

    /** Moves the offsets of the sources whose new rows the statement is sure to take, with its commit. */
    void settle() {
        Set<String> taken = proof.get();
        proof = () -> taken;
        consumed.removeIf(source -> !taken.contains(source.uuid().toString()));
        consumed.forEach(sources.transaction().origins()::consume);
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
