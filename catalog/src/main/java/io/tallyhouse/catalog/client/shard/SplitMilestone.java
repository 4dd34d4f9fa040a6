package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.model.catalog.ShardSplit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far a split has come, in order. Whichever node takes a step logs it, and torture kills on seeing that line. */
public enum SplitMilestone {
    FOUNDED("it is founded"),
    NOTING("the parent notes what changes"),
    FILLING("it has its first rows"),
    CAUGHT_UP("it has caught up"),
    HANDED_OVER("the parent has handed over"),
    LAST_CHANGES("it has the last changes"),
    SERVING("it serves"),
    MAPPED("the map sends requests to it"),
    RELEASED("the parent deletes its copy");

    private static final Logger LOG = LoggerFactory.getLogger(SplitMilestone.class);

    private final String meaning;

    SplitMilestone(String meaning) {
        this.meaning = meaning;
    }

    public void log(ShardSplit split) {
        LOG.info("{}", line(split.getParent(), split.getChild()));
    }

    public String line(int parent, int child) {
        return "Shard %d splits off shard %d: %s".formatted(child, parent, meaning);
    }
}
