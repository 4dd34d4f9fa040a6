package io.tallyhouse.data.decoder;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Sorts more rows than fit its memory. Each sorted run goes to a temporary file that has no name, so a crash leaves none. */
public final class RowSorter implements AutoCloseable {
    /** A boxed value and a reference to it. A container, or a buffer with its array, takes three times this. */
    private static final int VALUE_BYTES = 32;

    /** What Zstandard needs to read one run. */
    private static final int READER_BYTES = 1 << 20;

    private static final int MAX_WAYS = 32;

    /** @param level how many merges its rows have been through */
    private record Run(InputStream file, long rows, int level) {}

    private final RowOrder order;
    private final long memoryBytes;
    private final Runnable keepAlive;
    private final Closer files = Closer.create();
    private final List<Run> runs = new ArrayList<>();
    private final List<StructLike> held = new ArrayList<>();
    private long heldBytes;
    private long longestBytes;

    /** @param keepAlive is called for each row that goes to a file */
    public RowSorter(RowOrder order, long memoryBytes, Runnable keepAlive) {
        this.order = order;
        this.memoryBytes = memoryBytes;
        this.keepAlive = keepAlive;
    }

    public void add(StructLike row) {
        Scheduler.giveWay();
        long bytes = heapBytes(row);
        held.add(row);
        heldBytes += bytes;
        longestBytes = Math.max(longestBytes, bytes);
        if (heldBytes > memoryBytes) {
            spill();
        }
    }

    /** Call it once, after the last row. */
    public void forEachInOrder(Consumer<StructLike> each) {
        if (runs.isEmpty()) {
            sortHeld();
            held.forEach(each);
            return;
        }
        spill();
        while (runs.size() > ways()) {
            mergeLast();
        }
        merged(runs).forEachRemaining(each);
    }

    @Override
    public void close() {
        try {
            files.close();
        } catch (IOException problem) {
            throw unavailable(problem);
        }
    }

    /** How many runs fit the memory, with a row of each. */
    private int ways() {
        return Math.clamp(memoryBytes / (longestBytes + READER_BYTES), 2, MAX_WAYS);
    }

    private void sortHeld() {
        held.sort((left, right) -> {
            Scheduler.giveWay();
            return order.comparator().compare(left, right);
        });
    }

    /** Runs of one level are merged as they come, so that few files are open. */
    private void spill() {
        sortHeld();
        runs.add(write(held.iterator(), 0));
        held.clear();
        heldBytes = 0;
        while (runs.size() > ways()
                && runs.get(runs.size() - ways()).level() == runs.getLast().level()) {
            mergeLast();
        }
    }

    private void mergeLast() {
        List<Run> last = runs.subList(runs.size() - ways(), runs.size());
        Run joined = write(merged(last), last.getFirst().level() + 1);
        last.clear();
        runs.add(joined);
    }

    private Iterator<StructLike> merged(List<Run> some) {
        return Iterators.mergeSorted(Lists.transform(some, RowSorter::read), order.comparator());
    }

    private Run write(Iterator<StructLike> sorted, int level) {
        try {
            Path path = Files.createTempFile("tallyhouse-sort-", "");
            try (OutputStream file = new ZstdOutputStreamNoFinalizer(Files.newOutputStream(path), 1)) {
                InputStream in = files.register(new ZstdInputStreamNoFinalizer(
                        Files.newInputStream(path, DELETE_ON_CLOSE), RecyclingBufferPool.INSTANCE));
                CodedOutputStream out = CodedOutputStream.newInstance(file);
                long rows = 0;
                for (; sorted.hasNext(); rows++) {
                    Scheduler.giveWay();
                    keepAlive.run();
                    RowCodec.write(out, sorted.next());
                }
                out.flush();
                return new Run(in, rows, level);
            }
        } catch (IOException problem) {
            throw unavailable(problem);
        }
    }

    /** The file is closed after its last row. */
    private static Iterator<StructLike> read(Run run) {
        CodedInputStream in = CodedInputStream.newInstance(run.file());
        return LongStream.rangeClosed(1, run.rows())
                .mapToObj(number -> {
                    try {
                        in.resetSizeCounter();
                        StructLike row = (StructLike) requireNonNull(RowCodec.read(in));
                        if (number == run.rows()) {
                            run.file().close();
                        }
                        return row;
                    } catch (IOException problem) {
                        throw unavailable(problem);
                    }
                })
                .iterator();
    }

    private static long heapBytes(@Nullable Object value) {
        return switch (value) {
            case ByteBuffer bytes -> 3L * VALUE_BYTES + bytes.remaining();
            case StructLike struct ->
                3L * VALUE_BYTES
                        + IntStream.range(0, struct.size())
                                .mapToLong(position -> heapBytes(struct.get(position, Object.class)))
                                .sum();
            case Collection<?> list ->
                3L * VALUE_BYTES + list.stream().mapToLong(RowSorter::heapBytes).sum();
            case Map<?, ?> map -> heapBytes(map.keySet()) + heapBytes(map.values());
            case null, default -> VALUE_BYTES;
        };
    }

    private static RequestException unavailable(IOException problem) {
        return Failure.UNAVAILABLE.because("cannot sort rows in the temporary directory: " + problem, problem);
    }
}
