package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.tables.Refusal;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;

/** Carries a {@link RequestException} through a reply. */
public final class RefusalCodec {
    private RefusalCodec() {}

    public static Refusal of(RequestException refused) {
        return Refusal.newBuilder()
                .setFailure(refused.failure().name())
                .setMessage(refused.getMessage())
                .build();
    }

    public static RequestException thrown(Refusal refusal) {
        return Failure.valueOf(refusal.getFailure()).because(refusal.getMessage());
    }
}
