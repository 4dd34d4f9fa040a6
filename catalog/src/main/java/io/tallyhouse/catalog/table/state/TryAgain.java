package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.TableReply;

/** Not a refusal: the command was not applied, and the reply tells the caller what to do before resending it. */
final class TryAgain extends RuntimeException {
    private final transient TableReply reply;

    private TryAgain(TableReply.Builder reply) {
        super(null, null, false, false);
        this.reply = reply.build();
    }

    static TryAgain afterLanding(long stage) {
        return new TryAgain(TableReply.newBuilder().setLandingStage(stage));
    }

    static TryAgain afterRecheck(long logIndex) {
        return new TryAgain(TableReply.newBuilder().setRecheckAtIndex(logIndex));
    }

    static TryAgain afterPause() {
        return new TryAgain(TableReply.newBuilder().setPaused(true));
    }

    TableReply reply() {
        return reply;
    }
}
