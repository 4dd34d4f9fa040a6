package io.tallyhouse.postgres.wire;

import java.util.List;

/** Which values are binary. No code means that all are text, and a lone one goes for all. */
public record FormatCodes(List<Boolean> areBinary) {
    public static final FormatCodes TEXT = new FormatCodes(List.of());

    public boolean isBinary(int index) {
        return !areBinary.isEmpty() && areBinary.get(areBinary.size() == 1 ? 0 : index);
    }

    public void requireFit(int values) {
        if (areBinary.size() > 1 && areBinary.size() != values) {
            throw SqlState.PROTOCOL_VIOLATION.because(
                    "there are %d format codes for %d values".formatted(areBinary.size(), values));
        }
    }
}
