package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.IcebergSettings;
import io.tallyhouse.iceberg.avro.UntrustedAvro;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.SharedBudget;
import io.tallyhouse.runtime.scheduler.Scheduler;

/** Shares a node's memory for reading engines' commits. A small commit needs none of it, so it is never kept waiting. */
public final class ImportMemory {
    private static final long FREE_BYTES = 1 << 20;

    private final long limitBytes;
    private final SharedBudget budget;

    /** @param limitBytes for one commit, and for all of one tenant's */
    public ImportMemory(long limitBytes) {
        this.limitBytes = limitBytes;
        this.budget = SharedBudget.withShare(limitBytes, "this node is reading other large commits");
    }

    /** What one commit holds. */
    final class Share implements UntrustedAvro.Memory, AutoCloseable {
        private final int tenant;
        private long heldBytes;

        Share(int tenant) {
            this.tenant = tenant;
        }

        @Override
        public void take(long bytes) {
            Scheduler.giveWay();
            if (heldBytes + bytes > limitBytes) {
                throw Failure.TOO_LARGE.because("the commit changes too many files to read in %d MB (%s); split it"
                        .formatted(limitBytes >> 20, IcebergSettings.IMPORT_BYTES.key()));
            }
            long charged = charged(heldBytes + bytes) - charged(heldBytes);
            if (charged > 0) {
                budget.take(tenant, charged);
            }
            heldBytes += bytes;
        }

        @Override
        public void release(long bytes) {
            budget.giveBack(tenant, charged(heldBytes) - charged(heldBytes - bytes));
            heldBytes -= bytes;
        }

        @Override
        public void close() {
            release(heldBytes);
        }

        private static long charged(long bytes) {
            return Math.max(0, bytes - FREE_BYTES);
        }
    }
}
