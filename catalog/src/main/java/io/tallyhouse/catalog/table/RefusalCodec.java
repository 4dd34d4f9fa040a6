package io.tallyhouse.catalog.table;

import io.tallyhouse.catalog.table.proto.Refusal;
import io.tallyhouse.catalog.table.proto.TableReply;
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

    public static TableReply unlessRefused(TableReply reply) {
        if (reply.hasRefusal()) {
            throw thrown(reply.getRefusal());
        }
        return reply;
    }
}
