package io.tallyhouse.gateway.routes;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableRef;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Where a listing of a table's files or snapshots resumes.
 *
 * @param snapshotId the snapshot being listed, or the last one listed
 * @param shardToken the shard's own place in a scan
 */
record TablePosition(TableId table, long snapshotId, ByteString shardToken) {
    private static final int FIXED_BYTES = 3 * Long.BYTES;

    static TablePosition decode(byte[] encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(encoded);
        TableId table =
                TableId.fromUuid(new UUID(bytes.getLong(), bytes.getLong())).orElseThrow();
        return new TablePosition(table, bytes.getLong(), ByteString.copyFrom(bytes));
    }

    byte[] encode() {
        return ByteBuffer.allocate(FIXED_BYTES + shardToken.size())
                .putLong(table.uuid().getMostSignificantBits())
                .putLong(table.uuid().getLeastSignificantBits())
                .putLong(snapshotId)
                .put(shardToken.asReadOnlyByteBuffer())
                .array();
    }

    /** A listing never carries on in another table that has taken the name. */
    TablePosition within(TableRef listed) {
        if (!table.equals(listed.id())) {
            throw Failure.NO_SUCH_TABLE.because("the pageToken is from another table");
        }
        return this;
    }
}
