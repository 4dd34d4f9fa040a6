package io.tallyhouse.catalog.machine.rows;

import io.tallyhouse.catalog.protocol.tables.Detour;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.TableReply;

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

    public static TryAgain afterPause() {
        return new TryAgain(TableReply.newBuilder().setPaused(true));
    }

    public static TryAgain afterConfirming(long floor) {
        return new TryAgain(TableReply.newBuilder().setUnconfirmedFloor(floor));
    }

    public static TryAgain afterDetour(Detour reason, Share share) {
        return new TryAgain(TableReply.newBuilder().setDetour(reason).setShare(share));
    }

    public TableReply reply() {
        return reply;
    }
}
