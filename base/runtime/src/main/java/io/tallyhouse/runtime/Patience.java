package io.tallyhouse.runtime;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Whether the request that a thread serves is still worth its place in a queue. If not, it is refused.
 *
 * @param mayWait false once its client has left, or it has waited too long
 * @param mayGoOn false once even work that has begun could not be answered
 */
public record Patience(BooleanSupplier mayWait, BooleanSupplier mayGoOn) {
    private static final Patience ENDLESS = new Patience(() -> true, () -> true);
    private static final ScopedValue<Patience> CURRENT = ScopedValue.newInstance();

    public static Patience current() {
        return CURRENT.orElse(ENDLESS);
    }

    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }
}
