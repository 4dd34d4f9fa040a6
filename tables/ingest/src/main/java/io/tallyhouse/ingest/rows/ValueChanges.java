package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.ingest.text.HalfCharacters;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.List;
import java.util.function.LongFunction;

/** The only two ways in which a posted value loses something. Each is counted for the reply, or else refused. */
final class ValueChanges {
    private final boolean refuses;
    private long truncatedTimes;
    private long replacedTexts;
    private long earlierTimes;
    private long earlierTexts;

    ValueChanges(boolean refuses) {
        this.refuses = refuses;
    }

    void truncateTimeIf(boolean isTooFine) {
        if (isTooFine) {
            checkArgument(!refuses, "it is finer than a microsecond");
            truncatedTimes++;
        }
    }

    String withWholeCharacters(String text) {
        if (!HalfCharacters.isIn(text)) {
            return text;
        }
        checkArgument(!refuses, "it has half of a surrogate pair");
        replacedTexts++;
        return HalfCharacters.replaced(text);
    }

    void beginEvent() {
        earlierTimes = truncatedTimes;
        earlierTexts = replacedTexts;
    }

    /** The event is left out, so none of its values has changed. */
    void undoEvent() {
        truncatedTimes = earlierTimes;
        replacedTexts = earlierTexts;
    }

    LongFunction<Receipt> receipt(long rows, List<RejectedEvent> rejected) {
        return snapshotId -> new Receipt(snapshotId, rows, truncatedTimes, replacedTexts, rejected);
    }
}
