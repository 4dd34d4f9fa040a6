package io.tallyhouse.model;

import java.util.List;

/**
 * Why a replicated part does not serve, as one node sees it.
 *
 * @param part as an operator names it: {@code root}, {@code shard 3} or {@code store}
 * @param nodes those that it waits for, or those whose disks have lost data
 * @param unproven nodes that have rebooted, so that their disks cannot be told from old copies
 */
public record Stoppage(String part, Cause cause, List<String> nodes, List<String> unproven) {
    public enum Cause {
        /** Too few of the members that count answer. */
        MEMBERS_SILENT,
        /** A disk may be an old copy, and the nodes that could tell do not answer. */
        WITNESSES_SILENT,
        /** No disk that is left can be shown to hold every acknowledged write. */
        MAJORITY_LOST
    }

    public Stoppage {
        nodes = List.copyOf(nodes);
        unproven = List.copyOf(unproven);
    }

    /** What happened and what to do, for the log, {@code status}, {@code /health} and the console. */
    public String explanation() {
        String named = String.join(", ", nodes);
        String doubted = String.join(", ", unproven);
        String reason = switch (cause) {
            case MEMBERS_SILENT -> "it needs an answer from %s. Start %s.".formatted(named, named);
            case WITNESSES_SILENT ->
                "after a reboot, %s cannot tell its disk from an old copy without hearing from %s. Start %s."
                        .formatted(doubted, named, named);
            case MAJORITY_LOST ->
                "the disks of %s are empty or old, so acknowledged writes may be lost. Put the newest disks back."
                        .formatted(named);
        };
        String vouch = unproven.isEmpty()
                ? ""
                : "and %s never had a disk restored from a copy, run `tallyhouse nodes vouch` for %s. Otherwise "
                        .formatted(doubted, doubted);
        return "%s is stopped: %s If that is impossible, %srun `tallyhouse rebuild` to go on from the best copy left."
                .formatted(part, reason, vouch);
    }
}
