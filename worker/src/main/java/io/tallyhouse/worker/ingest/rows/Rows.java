package io.tallyhouse.worker.ingest.rows;

import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.worker.ingest.text.Event;
import io.tallyhouse.worker.ingest.text.EventReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/**
 * All of one post's events, as rows that the Parquet writer takes.
 *
 * @param columns the table's, and those that the post adds
 */
public record Rows(Columns columns, Map<Partition, List<StructLike>> byPartition) {
    private static final long MAX_TEXT_BYTES = 64 << 20;

    /**
     * Refuses the post unless every value fits.
     *
     * @param eventTime a new field that must be read as a time
     * @param memory is told roughly how many bytes the rows take, as they are made
     */
    public static Rows read(
            EventPost post, Columns columns, PartitionSpec spec, Optional<String> eventTime, LongConsumer memory) {
        try (EventReader events = open(post)) {
            Scalars scalars = new Scalars(post.options(), events.delimiter().equals(Optional.of(';')));
            Reading reading = new Reading(columns, new Converter(scalars, memory));
            PartitionedRows rows = new PartitionedRows(spec);
            boolean any = false;
            for (Event event = events.next(); event != null; event = events.next()) {
                if (!any && events.delimiter().isPresent()) {
                    reading.checkHeader(event);
                }
                any = true;
                rows.add(reading.row(event), event.line());
            }
            if (!any) {
                throw Failure.INVALID.because("there are no events");
            }
            if (reading.guesses().isEmpty()) {
                return new Rows(columns, rows.rows());
            }
            // A new column's type depends on all of its values, so the post is read again.
            rows.rows().clear();
            return read(post, columns.with(reading.guesses(), eventTime), spec, eventTime, memory);
        }
    }

    /** Refuses the post as a new table with this spec and its schema would, and otherwise counts its rows. */
    public static long rehearse(EventPost post, PartitionSpec spec, LongConsumer memory) {
        Columns columns = new Columns(spec.schema(), spec.schema().highestFieldId(), List.of(spec), Map::of);
        return read(post, columns, spec, Optional.empty(), memory).count();
    }

    /** How many events a post has, whether or not they would fit its table now. */
    public static long count(EventPost post) {
        try (EventReader events = open(post)) {
            long count = 0;
            while (events.next() != null) {
                count++;
            }
            return count;
        }
    }

    public long count() {
        return byPartition.values().stream().mapToLong(List::size).sum();
    }

    private static EventReader open(EventPost post) {
        return new EventReader(post.body().newInput(), post.options(), MAX_TEXT_BYTES);
    }
}
