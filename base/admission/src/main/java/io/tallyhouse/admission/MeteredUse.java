package io.tallyhouse.admission;

/**
 * What a tenant's home last said that it has used.
 *
 * @param cpuUntilMs the end of the day in which it spent that CPU time
 */
public record MeteredUse(long version, long storedBytes, long cpuSeconds, long cpuUntilMs) {
    static final MeteredUse NONE = new MeteredUse(0, 0, 0, 0);

    public long of(Limit quota, long nowMs) {
        if (quota == Limit.STORED_BYTES) {
            return storedBytes;
        }
        return nowMs < cpuUntilMs ? cpuSeconds : 0;
    }
}
