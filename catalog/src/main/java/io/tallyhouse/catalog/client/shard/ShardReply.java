package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.catalog.protocol.RefusalCodec;
import io.tallyhouse.catalog.protocol.tables.Detour;
import io.tallyhouse.catalog.protocol.tables.Refusal;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.RequestException;

/** What a table shard's reply means. On the wire these are optional fields of one message, and only {@link #of} reads them. */
public sealed interface ShardReply {
    /** A reply that {@link ShardClient} can take no further. */
    sealed interface Outcome extends ShardReply {}

    /** The request was served. The message has the fields that its kind of request returns. */
    record Answered(TableReply answer) implements Outcome {}

    /** Not applied: the table has forgotten a file since the check. Check again, and quote this index. */
    record Recheck(long atIndex) implements Outcome {}

    /** Not applied: the buffer has no room for the commit's attached files. Store them, and send it again. */
    record BufferFull() implements Outcome {}

    record Refused(Refusal refusal) implements ShardReply {
        public RequestException exception() {
            return RefusalCodec.thrown(refusal);
        }
    }

    /** Not applied, or not yet: advance this stage of a large commit, then ask again. */
    record Landing(long stage) implements ShardReply {}

    /** Not applied: a restore, a split or a backup has paused the table's writers. Ask again soon. */
    record Paused() implements ShardReply {}

    /** Not applied: a rebuild may have undone the table's drop. Ask its home, and quote this floor. */
    record Unconfirmed(long floor) implements ShardReply {}

    /** Not applied: because of a split, this shard has sent the request on, or back for now. */
    record Elsewhere(int shard, TableReply told) implements ShardReply {}

    static ShardReply of(int shard, TableReply reply) {
        return reply.getDetour() == Detour.NO_DETOUR ? of(reply) : new Elsewhere(shard, reply);
    }

    static ShardReply of(TableReply reply) {
        if (reply.hasRefusal()) {
            return new Refused(reply.getRefusal());
        } else if (reply.getUnconfirmedFloor() != 0) {
            return new Unconfirmed(reply.getUnconfirmedFloor());
        } else if (reply.getPaused()) {
            return new Paused();
        } else if (reply.getLandingStage() != 0) {
            return new Landing(reply.getLandingStage());
        } else if (reply.getRecheckAtIndex() != 0) {
            return new Recheck(reply.getRecheckAtIndex());
        }
        return reply.getBufferFull() ? new BufferFull() : new Answered(reply);
    }

    /** For a request that cannot be sent back, or no longer. It throws rather than return the fields of one that was not served. */
    default TableReply answer() {
        throw this instanceof Refused refused
                ? refused.exception()
                : new IllegalStateException("a table shard sent back a request that cannot be sent again: " + this);
    }
}
