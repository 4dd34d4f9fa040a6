package io.tallyhouse.runtime.scheduler;

/** One stretch of a job on a core, until it waits, gives way or ends. */
final class TimeSlice {
    enum End {
        GAVE_WAY,
        WAITS,
        FINISHED
    }

    final LongJob job;
    final Runnable work;
    long beganNanos;
    /** How long it had run when its thread last looked. */
    long seenNanos;
    /** Set by its thread. */
    End end = End.WAITS;

    TimeSlice(LongJob job, Runnable work) {
        this.job = job;
        this.work = work;
    }
}
