package io.tallyhouse.model;

import java.util.List;

/**
 * Why a node keeps a replicated part from serving, rather than risk a wrong answer.
 *
 * @param part as an operator names it: {@code root}, {@code shard 3} or {@code store}
 * @param nodes those that it waits for, or those whose disks have lost data
 */
public record Stoppage(String part, Cause cause, List<String> nodes) {
    public enum Cause {
        /** This disk may be an old copy, and the nodes that could tell do not answer. */
        WITNESSES_SILENT,
        /** No disk that is left can be shown to hold every acknowledged write. */
        MAJORITY_LOST
    }

    public Stoppage {
        nodes = List.copyOf(nodes);
    }

    /** What happened and what to do, for the log, {@code status}, {@code /health} and the console. */
    public String explanation() {
        String named = String.join(", ", nodes);
        return switch (cause) {
            case WITNESSES_SILENT ->
                "%s is stopped: this node cannot tell its disk from an old copy until it hears from %s. Start %s; or, if that is impossible and this disk was never restored, run `tallyhouse nodes vouch` for this node."
                        .formatted(part, named, named);
            case MAJORITY_LOST ->
                "%s is stopped: the disks of %s are empty or old, so acknowledged writes may be lost. Put the newest disks back; or run `tallyhouse rebuild` to go on from the best copy that is left."
                        .formatted(part, named);
        };
    }
}
