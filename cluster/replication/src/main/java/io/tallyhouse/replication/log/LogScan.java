package io.tallyhouse.replication.log;

import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.wire.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;

/** Reads the whole log at start, and tells a torn tail from damage. */
final class LogScan {
    private LogScan() {}

    /** Gives each record with its position, and returns where the next frame belongs. */
    static long scan(LogSegments segments, long logId, ObjLongConsumer<LogRecord> visitor) throws IOException {
        long end = segments.start();
        ByteBuffer segment = ByteBuffer.allocate(0);
        int offset = 0;
        ByteBuffer lastFrame = segment;
        for (long start : segments.starts()) {
            if (start != end) {
                throw new DamagedException("the log is unreadable from position %d to %d".formatted(end, start));
            }
            segment = segments.load(start);
            offset = 0;
            for (int size; (size = LogFrame.sizeAt(segment, offset, start + offset, logId)) > 0; offset += size) {
                for (int at = offset + LogFrame.HEADER_BYTES;
                        at < offset + size;
                        at += LogFrame.RECORD_HEADER_BYTES + segment.getInt(at)) {
                    visitor.accept(LogFrame.recordAt(segment, at), start + at);
                }
                lastFrame = segment.slice(offset, size);
            }
            end = start + offset;
        }
        // A frame is written only after the one before it was synced, so a later whole frame rules out a torn write.
        for (int later = 1; offset + later < segment.limit(); later++) {
            if (LogFrame.sizeAt(segment, offset + later, end + later, logId) > 0) {
                throw new DamagedException("the log is unreadable from position %d to %d".formatted(end, end + later));
            }
        }
        // If its sync failed, the kernel still shows it, but no later sync would write it.
        segments.store(end - lastFrame.limit(), lastFrame);
        return end;
    }
}
