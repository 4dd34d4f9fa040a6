package io.tallyhouse.model.access;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/** The refusal of new tenants while their ids could be those of lost ones. It outlasts a client's usual patience. */
public final class NewTenants {
    private static final String MUST_WAIT = "new tenants must wait ";

    private NewTenants() {}

    public static RequestException mustWait(String howLong) {
        return Failure.UNAVAILABLE.because(MUST_WAIT + howLong);
    }

    public static boolean isWait(RequestException refusal) {
        return refusal.failure() == Failure.UNAVAILABLE && refusal.getMessage().contains(MUST_WAIT);
    }
}
