package io.tallyhouse.data.decoder;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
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
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Sorts more rows than fit its memory. Each sorted run goes to a temporary file that has no name, so a crash leaves none. */
public final class RowSorter implements AutoCloseable {
    /** A boxed value and a reference to it. A container, or a buffer with its array, takes three times this. */
    private static final int VALUE_BYTES = 32;

    private final RowOrder order;
    private final long memoryBytes;
    private final Closer files = Closer.create();
    private final List<Iterator<StructLike>> runs = new ArrayList<>();
    private final List<StructLike> held = new ArrayList<>();
    private long heldBytes;

    public RowSorter(RowOrder order, long memoryBytes) {
        this.order = order;
        this.memoryBytes = memoryBytes;
    }

    public void add(StructLike row) {
        Scheduler.giveWay();
        held.add(row);
        heldBytes += heapBytes(row);
        if (heldBytes > memoryBytes) {
            spill();
        }
    }

    /** Call it once, after the last row. */
    public void forEachInOrder(Consumer<StructLike> each) {
        sortHeld();
        runs.add(held.iterator());
        Iterators.mergeSorted(runs, order.comparator()).forEachRemaining(each);
    }

    @Override
    public void close() {
        try {
            files.close();
        } catch (IOException problem) {
            throw unavailable(problem);
        }
    }

    private void sortHeld() {
        held.sort((left, right) -> {
            Scheduler.giveWay();
            return order.comparator().compare(left, right);
        });
    }

    private void spill() {
        sortHeld();
        try {
            Path path = Files.createTempFile("tallyhouse-sort-", "");
            try (OutputStream file = new ZstdOutputStreamNoFinalizer(Files.newOutputStream(path), 1)) {
                CodedInputStream in = CodedInputStream.newInstance(
                        files.register(new ZstdInputStreamNoFinalizer(Files.newInputStream(path, DELETE_ON_CLOSE))));
                runs.add(IntStream.range(0, held.size()).mapToObj(_ -> read(in)).iterator());
                CodedOutputStream out = CodedOutputStream.newInstance(file);
                for (StructLike row : held) {
                    Scheduler.giveWay();
                    RowCodec.write(out, row);
                }
                out.flush();
            }
        } catch (IOException problem) {
            throw unavailable(problem);
        }
        held.clear();
        heldBytes = 0;
    }

    private static StructLike read(CodedInputStream in) {
        try {
            return (StructLike) requireNonNull(RowCodec.read(in));
        } catch (IOException problem) {
            throw unavailable(problem);
        }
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
