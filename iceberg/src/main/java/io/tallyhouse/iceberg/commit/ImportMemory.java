package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.IcebergSettings;
import io.tallyhouse.model.Failure;
import java.util.concurrent.atomic.AtomicLong;

/** Shares a node's memory for reading engines' commits. A small commit needs none of it, so it is never kept waiting. */
public final class ImportMemory {
    private static final long FREE_BYTES = 1 << 20;

    private final long limitBytes;
    private final AtomicLong sharedBytes = new AtomicLong();

    public ImportMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** What one commit holds. */
    final class Share implements AutoCloseable {
        private long heldBytes;

        void take(long bytes) {
            long total = move(bytes);
            if (heldBytes > limitBytes) {
                throw Failure.TOO_LARGE.because("the commit changes too many files to read in %d MB (%s); split it"
                        .formatted(limitBytes >> 20, IcebergSettings.IMPORT_BYTES.key()));
            }
            if (heldBytes > FREE_BYTES && total > limitBytes) {
                throw Failure.UNAVAILABLE.because("this node is reading other large commits");
            }
        }

        void release(long bytes) {
            move(-bytes);
        }

        @Override
        public void close() {
            release(heldBytes);
        }

        private long move(long bytes) {
            long sharedBefore = Math.max(0, heldBytes - FREE_BYTES);
            heldBytes += bytes;
            return sharedBytes.addAndGet(Math.max(0, heldBytes - FREE_BYTES) - sharedBefore);
        }
    }
}
