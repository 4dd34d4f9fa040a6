package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.tables.Queue;
import java.util.EnumSet;
import java.util.List;

/** The queues in which a shard's tables wait for upkeep. */
public final class TableQueues {
    public static final List<Queue> ALL = List.copyOf(EnumSet.complementOf(EnumSet.of(Queue.UNRECOGNIZED)));

    private TableQueues() {}
}
