package io.tallyhouse.query.engine.transaction;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.util.HashMap;
import java.util.Map;

/** Where the rows of a statement or transaction come from, as far as its commit must say: see {@link Offsets} and {@link RowNumbers}. */
public final class RowOrigins {
    private final Map<String, Long> consumed;
    private final boolean hasKeptNumbers;
    private boolean replacesTarget;

    RowOrigins(TransactionState before) {
        this.consumed = new HashMap<>(before.getWritten().getConsumedMap());
        this.hasKeptNumbers = !before.hasWritten() || before.getWritten().getKeepsRowNumbers();
    }

    /** The statement makes its target anew, and so with no offsets but its own. */
    public void replaceTarget() {
        replacesTarget = true;
    }

    public boolean replacesTarget() {
        return replacesTarget;
    }

    public void consume(PinnedTable source) {
        Long earlier = consumed.putIfAbsent(source.uuid().toString(), source.snapshotId());
        if (earlier != null && earlier != source.snapshotId()) {
            throw Failure.CONFLICT.because(
                    "an earlier statement of the transaction consumed another snapshot of " + source.name());
        }
    }

    public boolean movesOffsets(PinnedTable target) {
        return !next(target.offsets()).equals(target.offsets());
    }

    public boolean keepsNumbers(PinnedTable target) {
        return hasKeptNumbers && !replacesTarget && target.numbersRows();
    }

    /** For a commit that lands over whatever came after these offsets. */
    public Map<String, String> summaryOver(String present) {
        return consumed.isEmpty() && next(present).equals(present) ? Map.of() : Map.of(Offsets.SET, next(present));
    }

    /** For a commit that must not land if another has consumed the same rows. */
    public Map<String, String> summary(PinnedTable target) {
        Map<String, String> summary = new HashMap<>(summaryOver(target.offsets()));
        if (!summary.isEmpty()) {
            summary.put(Offsets.EXPECTED, target.offsets());
        }
        return summary;
    }

    WrittenTable keptIn(WrittenTable written, PinnedTable target) {
        return written.toBuilder()
                .putAllConsumed(consumed)
                .setKeepsRowNumbers(keepsNumbers(target))
                .build();
    }

    private String next(String present) {
        Map<String, Long> offsets = Offsets.parse(replacesTarget ? "" : present);
        offsets.putAll(consumed);
        return Offsets.format(offsets);
    }
}
