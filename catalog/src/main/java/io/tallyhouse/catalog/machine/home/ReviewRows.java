package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/** The registry's note that a {@code Review} is wanted. Many rebuilt shards share one. */
final class ReviewRows {
    private ReviewRows() {}

    static HomeReply ask(LogPosition position, WritableRows rows) {
        rows.put(HomeKeys.reviewWanted(), Longs.toByteArray(position.index()));
        return HomeReply.getDefaultInstance();
    }

    static HomeReply wanted(Rows rows) {
        byte[] index = rows.get(HomeKeys.reviewWanted());
        return HomeReply.newBuilder()
                .setReviewWanted(index == null ? 0 : Longs.fromByteArray(index))
                .build();
    }

    /** A request that came while the review ran needs another. */
    static HomeReply finish(long answered, WritableRows rows) {
        if (wanted(rows).getReviewWanted() == answered) {
            rows.delete(HomeKeys.reviewWanted());
        }
        return HomeReply.getDefaultInstance();
    }
}
