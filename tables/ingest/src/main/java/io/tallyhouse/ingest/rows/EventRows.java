package io.tallyhouse.ingest.rows;

import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.EventReader;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.Receipt;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;

/** All of one post's events, checked, as rows that the Parquet writer takes. Only one lot of them is in memory at a time. */
public final class EventRows {
    private static final long MAX_TEXT_BYTES = 64 << 20;
    private static final long LOT_BYTES = 192 << 20;
    private static final long MAX_BYTES = 8 * LOT_BYTES;
    private static final long UNWANTED_BYTES = 1 << 20;

    private final EventPost post;
    private final Columns columns;
    private final PartitionSpec spec;
    private final LongConsumer memory;
    private final PartitionedRows lot;
    private final ValueChanges changes;
    private final BadEvents bad;
    private List<String> emptyFields = List.of();
    private List<String> newNames = List.of();
    private boolean wantsRows = true;
    private long fullLotBytes = LOT_BYTES;
    private long lotBytes;
    private long heldBytes;
    private int earlierLots;
    private long files;
    private long count;

    private EventRows(EventPost post, Columns columns, PartitionSpec spec, LongConsumer memory, BadEvents bad) {
        this.post = post;
        this.bad = bad;
        this.columns = columns;
        this.spec = spec;
        this.memory = memory;
        this.lot = new PartitionedRows(spec);
        this.changes = new ValueChanges(post.options().exact());
    }

    /**
     * Refuses the post unless every value fits.
     *
     * @param memory is told roughly how many bytes the rows take, as they are made and let go
     * @param keepsIds whether the caller needs half of that memory for the events' ids
     */
    public static EventRows read(
            EventPost post, Columns columns, PartitionSpec spec, LongConsumer memory, boolean keepsIds) {
        BadEvents bad = new BadEvents(post);
        EventRows rows = new EventRows(post, columns, spec, memory, bad);
        while (true) {
            int knownBad = bad.count();
            rows.fullLotBytes = keepsIds ? LOT_BYTES / 2 : LOT_BYTES;
            Collection<Guess> guesses = rows.keepIfOneLot();
            boolean foundBad = bad.count() > knownBad;
            boolean hasAdded = rows.columns.schema().columns().size()
                    > columns.schema().columns().size();
            if (guesses.isEmpty() && !(foundBad && hasAdded)) {
                return rows;
            }
            // A new column's type depends on all its values and on no bad event's, so the post is read again.
            rows.release();
            Columns next = foundBad ? columns : rows.columns.with(guesses, Optional.empty());
            rows = new EventRows(post, next, spec, memory, bad);
        }
    }

    /**
     * The columns that the post would give a new table. Its values may still not fit them.
     *
     * @param partitionBy the field that must be read as a time, or {@code none}; if absent, the event's time
     */
    public static FirstColumns guess(EventPost post, Optional<String> partitionBy, LongConsumer memory) {
        Columns none = new Columns(new Schema(), 0, List.of(), Map::of);
        BadEvents bad = new BadEvents(post);
        while (true) {
            EventRows rows = new EventRows(post, none, PartitionSpec.unpartitioned(), memory, bad);
            Collection<Guess> guesses = rows.check();
            rows.requireGoodEvent();
            Optional<String> eventTime = partitionBy.isEmpty()
                    ? EventTime.among(guesses, rows.emptyFields)
                    : partitionBy.filter(name -> !name.equals(EventTime.NONE));
            Columns guessed = none.with(guesses, eventTime);
            int knownBad = bad.count();
            if (post.options().skipsBadEvents()) {
                // Some events prove bad only once the types are known.
                new EventRows(post, guessed, PartitionSpec.unpartitioned(), memory, bad).check();
            }
            if (bad.count() == knownBad) {
                return new FirstColumns(guessed.schema(), rows.newNames);
            }
        }
    }

    /** The table's, and those that the post adds. */
    public Columns columns() {
        return columns;
    }

    public long count() {
        return count;
    }

    public boolean isOneLot() {
        return earlierLots == 0;
    }

    /** Call it once. A post of several lots is read again, and each is let go when its turn is over. */
    public void forEachLot(Consumer<Map<Partition, List<StructLike>>> each) {
        EventRows last = this;
        if (!isOneLot()) {
            release();
            last = new EventRows(post, columns, spec, memory, bad);
            last.fullLotBytes = fullLotBytes;
            last.convert(each);
        }
        each.accept(last.lot.rows());
    }

    /** Refuses the post as a new table with this spec and its schema would, and otherwise counts its rows. */
    public static long rehearse(EventPost post, PartitionSpec spec, LongConsumer memory) {
        Columns columns = new Columns(spec.schema(), spec.schema().highestFieldId(), List.of(spec), Map::of);
        EventRows rows = new EventRows(post, columns, spec, memory, new BadEvents(post));
        for (var guesses = rows.check(); !guesses.isEmpty(); guesses = rows.check()) {
            rows = new EventRows(post, rows.columns.with(guesses, Optional.empty()), spec, memory, rows.bad);
        }
        rows.requireGoodEvent();
        return rows.count;
    }

    /** How many events a post has, whether or not this table and this release would take it now. */
    public static long count(EventPost post) {
        try (EventReader events = open(new EventPost(post.body(), post.options().withoutDoubts(), post.key()))) {
            long count = 0;
            while (events.next() != null) {
                count++;
            }
            return count;
        }
    }

    /** The post's answer, given its snapshot. It keeps no row in memory. */
    public LongFunction<Receipt> receipt() {
        return changes.receipt(count, bad.inOrder());
    }

    /** No table is made from bad events alone. */
    private void requireGoodEvent() {
        if (count == 0) {
            throw Failure.INVALID.because(bad.firstMessage());
        }
    }

    /** A post of several lots will be read again. */
    private Collection<Guess> keepIfOneLot() {
        return convert(_ -> wantsRows = false);
    }

    /** Keeps no rows, and so needs little memory however large the post is. */
    private Collection<Guess> check() {
        wantsRows = false;
        return convert(_ -> {});
    }

    /** Hands on every lot but the last, and returns the fields that have no column. */
    private Collection<Guess> convert(Consumer<Map<Partition, List<StructLike>>> full) {
        try (EventReader events = open(post)) {
            Scalars scalars = new Scalars(post.options(), events.delimiter().equals(Optional.of(';')), changes);
            Reading reading = new Reading(columns, new Converter(scalars, this::hold), memory);
            boolean hasUncheckedHeader = events.delimiter().isPresent();
            long index = 0;
            for (Event event = events.next(); event != null; event = events.next(), index++) {
                if (hasUncheckedHeader && event.problem() == null) {
                    reading.checkHeader(event);
                    hasUncheckedHeader = false;
                }
                reading.checkIgnoredPaths(event);
                if (lotBytes > fullLotBytes) {
                    endLot(full);
                }
                if (!wantsRows && heldBytes > UNWANTED_BYTES) {
                    letRowsGo();
                }
                if (!bad.has(index)) {
                    add(reading, event, index);
                }
            }
            if (index == 0) {
                throw Failure.INVALID.because("there are no events");
            }
            countFiles();
            emptyFields = reading.emptyFields();
            newNames = reading.newNames();
            return reading.guesses();
        }
    }

    private void add(Reading reading, Event event, long index) {
        if (event.problem() != null) {
            bad.add(index, event.line(), Failure.INVALID.because(event.problem()));
            return;
        }
        changes.beginEvent();
        try {
            lot.add(reading.row(event), event.line());
            count++;
        } catch (RequestException refusal) {
            bad.add(index, event.line(), refusal);
            changes.undoEvent();
        }
    }

    private void endLot(Consumer<Map<Partition, List<StructLike>>> full) {
        if (++earlierLots * fullLotBytes >= MAX_BYTES) {
            throw Failure.TOO_LARGE.because(
                    "as rows, the post takes over %d MiB; send fewer at once".formatted(MAX_BYTES >> 20));
        }
        countFiles();
        full.accept(lot.rows());
        release();
    }

    private void countFiles() {
        files += lot.rows().size();
        FileCount.check(files, columns.schema().columns().size());
    }

    private void hold(long bytes) {
        lotBytes += bytes;
        heldBytes += bytes;
        memory.accept(bytes);
    }

    private void release() {
        letRowsGo();
        lot.rows().clear();
        lotBytes = 0;
    }

    /** The lot keeps its size and its partitions, which the limits count. */
    private void letRowsGo() {
        lot.rows().replaceAll((_, _) -> new ArrayList<>());
        memory.accept(-heldBytes);
        heldBytes = 0;
    }

    private static EventReader open(EventPost post) {
        return new EventReader(post.body().newInput(), post.options(), MAX_TEXT_BYTES);
    }
}
