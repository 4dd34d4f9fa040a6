package io.tallyhouse.s3;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Permit;
import java.util.Optional;

/** Stands for the catalog's word on a secret. */
final class SwitchedPermit implements Permit {
    volatile Runnable beforeConfirming = () -> {};
    private volatile Optional<Failure> refusal = Optional.empty();

    void refuseWith(Failure failure) {
        refusal = Optional.of(failure);
    }

    @Override
    public void screen() {}

    @Override
    public boolean isConfirmed() {
        return refusal.isEmpty();
    }

    @Override
    public void confirmForPin() {
        if (!refusal.equals(Optional.of(Failure.UNAVAILABLE))) {
            confirm();
        }
    }

    @Override
    public void confirm() {
        beforeConfirming.run();
        refusal.ifPresent(failure -> {
            throw failure.because("the catalog says no");
        });
    }
}
