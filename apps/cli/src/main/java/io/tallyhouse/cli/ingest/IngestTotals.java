package io.tallyhouse.cli.ingest;

import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Adds up the receipts of a file's parts. */
final class IngestTotals {
    /** A file can have more bad events than memory holds. Each has been printed as it was found. */
    private static final int MAX_LISTED = 10_000;

    private final List<RejectedEvent> listed = new ArrayList<>();
    private Receipt sum = new Receipt(0, 0);
    private long rejected;

    void add(Receipt part) {
        rejected += part.rejected().size();
        part.rejected().stream().limit((long) MAX_LISTED - listed.size()).forEach(listed::add);
        sum = new Receipt(
                Math.max(sum.snapshotId(), part.snapshotId()),
                sum.rows() + part.rows(),
                sum.truncatedTimes() + part.truncatedTimes(),
                sum.replacedTexts() + part.replacedTexts(),
                listed,
                LongStream.concat(sum.duplicates().stream(), part.duplicates().stream())
                        .reduce(Long::sum));
    }

    Map<String, Object> fields(boolean listsRejected) {
        Map<String, Object> fields = new TreeMap<>(sum.fields(listsRejected));
        if (listsRejected) {
            fields.put("rejected-count", rejected);
        }
        return fields;
    }
}
