package io.tallyhouse.query.engine.sandbox;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/**
 * What one child may use.
 *
 * @param memoryBytes for DuckDB's own accounts, beyond which it spills or fails
 * @param confined whether the kernel guards it too, and not only DuckDB
 */
public record Limits(long memoryBytes, int threads, long diskBytes, ScratchDisk disk, boolean confined) {
    static final long HEAP_BYTES = 256 << 20;

    static RequestException diskExceeded() {
        return Failure.TOO_LARGE.because("the statement needs more disk than sql.disk-bytes allows");
    }

    /** DuckDB does not count all that it allocates. Past this, the process is ended. */
    long residentBytes() {
        return memoryBytes + memoryBytes / 2 + 2 * HEAP_BYTES;
    }

    /** The kernel refuses more, however fast it is asked for. Allocators and stacks map more than they touch. */
    long mappedBytes() {
        return 2 * residentBytes() + 2 * HEAP_BYTES;
    }
}
