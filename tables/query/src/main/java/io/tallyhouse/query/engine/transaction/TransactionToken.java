package io.tallyhouse.query.engine.transaction;

import com.google.common.base.Preconditions;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.Failure;
import java.util.Base64;

/** A {@link TransactionState} as the text that requests and results carry. Empty text means no transaction. */
public final class TransactionToken {
    private static final int FORMAT_VERSION = 1;

    private static final String NEW = "new";

    /** A transaction that has done nothing yet. */
    public static final TransactionState FRESH =
            TransactionState.newBuilder().setFormatVersion(FORMAT_VERSION).build();

    private TransactionToken() {}

    public static String of(TransactionState state) {
        return Base64.getEncoder().encodeToString(state.toByteArray());
    }

    public static TransactionState parse(String token) {
        if (token.equals(NEW)) {
            return FRESH;
        }
        try {
            TransactionState state =
                    TransactionState.parseFrom(Base64.getDecoder().decode(token));
            Preconditions.checkArgument(token.isEmpty() || state.getFormatVersion() == FORMAT_VERSION);
            return state;
        } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
            throw Failure.INVALID.because(
                    "the field transaction is neither 'new' nor what a statement gave", malformed);
        }
    }
}
