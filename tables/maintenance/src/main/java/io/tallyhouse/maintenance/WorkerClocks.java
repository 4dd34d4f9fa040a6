package io.tallyhouse.maintenance;

import java.time.InstantSource;

/**
 * @param running for leases, turns and rests
 * @param sure for deleting things by their age. It may be behind, but no wrong clock puts it far ahead
 */
public record WorkerClocks(InstantSource running, InstantSource sure) {
    /** For a clock that is known to be right. */
    public static WorkerClocks of(InstantSource clock) {
        return new WorkerClocks(clock, clock);
    }
}
