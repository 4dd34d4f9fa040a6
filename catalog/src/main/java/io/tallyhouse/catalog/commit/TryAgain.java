package io.tallyhouse.catalog.commit;

import io.tallyhouse.catalog.table.proto.TableReply;

/** Not a refusal: the command was not applied, and the reply tells the caller what to do before resending it. */
public final class TryAgain extends RuntimeException {
    private final transient TableReply reply;

    private TryAgain(TableReply.Builder reply) {
        super(null, null, false, false);
        this.reply = reply.build();
    }

    public static TryAgain afterLanding(long stage) {
        return new TryAgain(TableReply.newBuilder().setLandingStage(stage));
    }

    public static TryAgain afterRecheck(long logIndex) {
        return new TryAgain(TableReply.newBuilder().setRecheckAtIndex(logIndex));
    }

    public static TryAgain afterStoring() {
        return new TryAgain(TableReply.newBuilder().setBufferFull(true));
    }

    static TryAgain afterPause() {
        return new TryAgain(TableReply.newBuilder().setPaused(true));
    }

    public static TryAgain afterConfirming(long floor) {
        return new TryAgain(TableReply.newBuilder().setUnconfirmedFloor(floor));
    }

    public TableReply reply() {
        return reply;
    }
}
