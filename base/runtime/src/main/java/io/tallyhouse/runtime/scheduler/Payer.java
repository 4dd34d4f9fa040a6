package io.tallyhouse.runtime.scheduler;

import java.util.function.Supplier;

/**
 * Whose work a thread is doing. It goes with the thread's requests to a shard's leader, which serves tenants in turn.
 *
 * @param isLong whether it is long work, which gives way to short work wherever it goes
 */
public record Payer(int tenant, boolean isLong) {
    /** In place of a tenant, for a node's own work such as maintenance. Tenants' ids count from one. */
    public static final int NODE = 0;

    private static final Payer UNNAMED = new Payer(NODE, false);
    private static final ScopedValue<Payer> CURRENT = ScopedValue.newInstance();

    public static Payer current() {
        return CURRENT.orElse(UNNAMED);
    }

    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }
}
