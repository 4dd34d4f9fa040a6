package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.export.ExportMessages;
import io.tallyhouse.replication.wire.Reply;

/** The answers of a replica that was asked as the leader. */
public final class LeaderReplies {
    public static final Reply NOT_LEADER = Reply.newBuilder().setRedirect("").build();
    static final Reply LAPSED = Reply.newBuilder().setLapsed(true).build();
    public static final Reply DONE = result(ByteString.EMPTY);

    private LeaderReplies() {}

    public static Reply result(ByteString result) {
        return Reply.newBuilder().setResult(result).build();
    }

    /** For a command that was committed. A group that is importing rows has passed it over. */
    static Reply applied(ByteString result) {
        return ExportMessages.REFUSED.equals(result)
                ? failure(Failure.UNAVAILABLE, ExportMessages.REFUSAL)
                : result(result);
    }

    public static Reply redirect(String node) {
        return Reply.newBuilder().setRedirect(node).build();
    }

    public static Reply failure(Failure failure, String message) {
        return Reply.newBuilder().setFailure(failure.name()).setMessage(message).build();
    }
}
