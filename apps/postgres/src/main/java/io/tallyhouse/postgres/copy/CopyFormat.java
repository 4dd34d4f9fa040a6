package io.tallyhouse.postgres.copy;

import com.google.common.base.Ascii;
import io.tallyhouse.postgres.wire.CopyInput;
import io.tallyhouse.postgres.wire.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** How a COPY writes rows as bytes. A row is a list of values, and a null is empty. */
public sealed interface CopyFormat permits TextRows, BinaryRows {
    int MAX_ROW_BYTES = 8 << 20;

    Set<String> OPTIONS = Set.of("format", "delimiter", "null", "header", "quote", "escape", "encoding", "freeze");

    boolean isBinary();

    /** What comes before the first row. It may be nothing. */
    byte[] start(List<String> columnNames);

    byte[] write(List<Optional<byte[]>> row);

    byte[] end();

    void skipStart(CopyInput in) throws IOException, InterruptedException;

    /** A row of exactly so many values, or none at the end. */
    List<Optional<byte[]>> read(CopyInput in, int width) throws IOException, InterruptedException;

    static String knownOption(String word) {
        String name = Ascii.toLowerCase(word);
        if (!OPTIONS.contains(name)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("COPY has no option %s here".formatted(word));
        }
        return name;
    }

    static CopyFormat of(Map<String, String> options) {
        if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("the only encoding is UTF8");
        }
        String format = Ascii.toLowerCase(options.getOrDefault("format", "text"));
        List<String> unfit = switch (format) {
            case "csv" -> List.of();
            case "text" -> List.of("quote", "escape");
            case "binary" -> List.of("quote", "escape", "delimiter", "null", "header");
            default -> throw SqlState.INVALID_PARAMETER_VALUE.because("the format of a COPY is text, csv or binary");
        };
        unfit.stream().filter(options::containsKey).findFirst().ifPresent(option -> {
            throw SqlState.SYNTAX_ERROR.because("the format %s has no option %s".formatted(format, option));
        });
        return format.equals("binary") ? new BinaryRows() : new TextRows(format.equals("csv"), options);
    }
}
