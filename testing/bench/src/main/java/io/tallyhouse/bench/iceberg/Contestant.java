package io.tallyhouse.bench.iceberg;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A catalog, and the client that writes to it. */
public enum Contestant {
    TALLYHOUSE,
    REFERENCE,
    /** The reference catalog's best case: one request a commit, and no manifest is written. */
    REFERENCE_RAW;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
