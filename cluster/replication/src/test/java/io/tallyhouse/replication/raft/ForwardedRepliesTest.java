package io.tallyhouse.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Origin;
import io.tallyhouse.replication.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A command that is wrongly said to have lapsed would be applied twice. This replica began after entry 10. */
class ForwardedRepliesTest {
    private static final ByteString REPLY = ByteString.copyFrom(new byte[100_000]);

    private final ForwardedReplies replies = new ForwardedReplies(10);

    @Test
    void aCommandLapsesOnlyOnceALaterTermHasAnEntry() {
        apply(1, 1);
        assertThat(replies.outcome(origin(2), LogPoints.of(1, 10), 1)).isEqualTo(ForwardedReplies.UNKNOWN);
        assertThat(outcome(2, 10)).isEqualTo(LeaderReplies.NOT_LEADER);

        apply(2, 3);

        assertThat(outcome(1, 10).getResult()).isEqualTo(REPLY);
        assertThat(outcome(2, 10)).isEqualTo(LeaderReplies.LAPSED);
    }

    @Test
    void oneThatMayPrecedeThisReplicasStartIsUnknown() {
        apply(1, 2);
        apply(2, 3);

        assertThat(outcome(1, 9)).isEqualTo(ForwardedReplies.UNKNOWN);
    }

    @Test
    void soIsOneWhoseReplyOrTermWasForgotten() {
        for (int number = 1; number <= 20; number++) {
            apply(1, number);
        }
        apply(2, 22);
        assertThat(outcome(1, 10)).isEqualTo(ForwardedReplies.UNKNOWN);
        assertThat(outcome(21, 10)).isEqualTo(LeaderReplies.LAPSED);

        for (int term = 3; term < 9; term++) {
            apply(term, 20 + term);
        }
        assertThat(outcome(20, 10)).isEqualTo(ForwardedReplies.UNKNOWN);
    }

    private void apply(int term, int number) {
        replies.applied(
                Entry.newBuilder()
                        .setTerm(term)
                        .setBatch(Batch.newBuilder().addOrigins(origin(number)))
                        .build(),
                List.of(REPLY));
    }

    private Reply outcome(int number, long basisIndex) {
        return replies.outcome(origin(number), LogPoints.of(1, basisIndex), 9);
    }

    private static Origin origin(int number) {
        return Origin.newBuilder().setRun(7).setNumber(number).build();
    }
}
