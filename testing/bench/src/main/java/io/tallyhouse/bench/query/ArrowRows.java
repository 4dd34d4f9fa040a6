package io.tallyhouse.bench.query;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** A result as lines of text, so that two engines' can be compared. */
public final class ArrowRows {
    /** A sum of doubles depends on the order in which threads add them. */
    private static final MathContext DIGITS_COMPARED = new MathContext(10);

    private ArrowRows() {}

    public static List<String> of(byte[] stream) {
        List<String> lines = new ArrayList<>();
        forEachBatch(allocator -> new ArrowStreamReader(new ByteArrayInputStream(stream), allocator), into(lines));
        return lines;
    }

    static Consumer<VectorSchemaRoot> into(List<String> lines) {
        return batch -> IntStream.range(0, batch.getRowCount())
                .forEach(row -> lines.add(batch.getFieldVectors().stream()
                        .map(column -> text(column.getObject(row)))
                        .collect(Collectors.joining("|"))));
    }

    static void forEachBatch(Function<BufferAllocator, ArrowReader> source, Consumer<VectorSchemaRoot> action) {
        try (BufferAllocator allocator = new RootAllocator();
                ArrowReader reader = source.apply(allocator)) {
            while (reader.loadNextBatch()) {
                action.accept(reader.getVectorSchemaRoot());
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static String text(Object value) {
        if (value instanceof Double number && Double.isFinite(number)) {
            return BigDecimal.valueOf(number)
                    .round(DIGITS_COMPARED)
                    .stripTrailingZeros()
                    .toPlainString();
        }
        return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
    }
}
