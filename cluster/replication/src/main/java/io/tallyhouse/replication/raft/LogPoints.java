package io.tallyhouse.replication.raft;

import io.tallyhouse.replication.wire.LogPoint;
import java.util.Comparator;

/** The order of logs. */
public final class LogPoints {
    public static final Comparator<LogPoint> ORDER =
            Comparator.comparingInt(LogPoint::getTerm).thenComparingLong(LogPoint::getIndex);

    private LogPoints() {}

    public static LogPoint of(int term, long index) {
        return LogPoint.newBuilder().setTerm(term).setIndex(index).build();
    }
}
