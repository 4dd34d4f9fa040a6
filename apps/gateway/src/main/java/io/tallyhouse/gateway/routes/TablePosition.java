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
 * @param place in a listing of files, the id of its filter's schema and then the shard's own token
 */
record TablePosition(TableId table, long snapshotId, ByteString place) {
    private static final int FIXED_BYTES = 3 * Long.BYTES;

    static TablePosition decode(byte[] encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(encoded);
        TableId table =
                TableId.fromUuid(new UUID(bytes.getLong(), bytes.getLong())).orElseThrow();
        return new TablePosition(table, bytes.getLong(), ByteString.copyFrom(bytes));
    }

    byte[] encode() {
        return ByteBuffer.allocate(FIXED_BYTES + place.size())
                .putLong(table.uuid().getMostSignificantBits())
                .putLong(table.uuid().getLeastSignificantBits())
                .putLong(snapshotId)
                .put(place.asReadOnlyByteBuffer())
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
