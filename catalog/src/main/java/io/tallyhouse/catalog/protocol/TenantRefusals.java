package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/** The refusals that both a home shard and a node with a copy of its rows may give. */
public final class TenantRefusals {

    /** A node counts the tables whose commits get this. */
    public static final String CLEANUP_IS_BEHIND =
            "the table's cleanup has fallen behind its writers: commit less often, or fewer files";

    private TenantRefusals() {}

    public static RequestException revoked() {
        return Failure.UNAUTHENTICATED.because("the credential has been revoked");
    }

    public static RequestException suspended() {
        return Failure.FORBIDDEN.because("the tenant is suspended");
    }

    public static Registration notDeleting(Registration registration) {
        if (registration.getState() == Registration.State.DELETING) {
            throw Failure.CONFLICT.because("tenant " + registration.getName() + " is being deleted");
        }
        return registration;
    }
}
