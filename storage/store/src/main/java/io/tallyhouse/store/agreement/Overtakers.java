package io.tallyhouse.store.agreement;

import io.tallyhouse.runtime.FairSlots;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the puts that run rounds beside an offer which is merely late. Past a hung relay, rounds are quick, and a few at
 * a time are enough. In a store that is slow all over, they would double the work of every upload.
 */
final class Overtakers {
    private static final int PLACES = 64;

    private final FairSlots places = new FairSlots(PLACES);

    /** Runs {@code next} once the offer has an outcome, or else in a place. It blocks. */
    <T> T whenAllowed(int tenant, CompletableFuture<?> outcome, Supplier<T> next) {
        if (outcome.isDone()) {
            return next.get();
        }
        CompletableFuture<Void> place = places.take(tenant);
        var _ = CompletableFuture.anyOf(place, outcome).join();
        if (places.withdraw(tenant, place)) {
            return next.get();
        }
        try {
            return next.get();
        } finally {
            places.giveBack(tenant);
        }
    }
}
